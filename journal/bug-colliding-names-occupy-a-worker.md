# Colliding names occupied a request worker

**Found by** a model, by reading.

**How it showed.** A CreateTopics request with 1,024 names of one hash code took about 2 s to decode.

**Cause.** Equal hashes were counted only in APIs whose strings are all keys, because others repeat the names and values of settings.

**Fix.** Those other APIs now count the different strings of each hash code.

Still open: one name that is repeated, and keys that collide only modulo the table's size. The generated decoder neither tells the reader which strings are keys nor lets it size a table, so only the decoding timeout covers them.

**Test.** `LargeRequestTest.refusesCollidingTopicNamesBeforeTheirTableGrows`. `refusesARepeatedTopicNameBeforeItsTableGrows` is expected to fail.

**Cost.** A set of the strings while a worker decodes a request.
