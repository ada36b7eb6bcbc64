# Colliding names occupied a request worker

**Found by** a model, by reading.

**How it showed.** A CreateTopics request with 1,024 names of one hash code took about 2 s to decode.

**Cause.** Equal hashes were counted only in APIs whose strings are all keys, because others repeat the names and values of settings.

**Fix.** Those other APIs now count the different strings of each hash code.

That left one key that is repeated, because the generated decoder does not tell the reader which fields are keys. `KeyScanner` therefore scans CreateTopics, AlterConfigs and IncrementalAlterConfigs by their schemas first, and counts the keys of each array.

Still open: keys that collide only modulo the table's size. The decoder does not let the reader size a table, so only the decoding timeout covers them.

**Test.** `LargeRequestTest`: `rejectsCollidingTopicNamesBeforeTheirTableGrows`, `rejectsARepeatedTopicNameBeforeItsTableGrows`, `rejectsARepeatedPartitionIndex`, `rejectsARepeatedResourceName`, `rejectsASettingThatOneResourceRepeats`, `acceptsOneSettingForManyResources`.

**Cost.** A set of the strings while a worker decodes a request, and a second pass over large requests of those three APIs.
