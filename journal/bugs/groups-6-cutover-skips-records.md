# The documented cutover skipped records

A tester (a model) moved a group with MirrorMaker. It skipped the records of a partition that had expired or was compacted on Kafka.

**Cause.** MirrorMaker translates an offset only if it has copied a record at or below it. Without one, the consumer started at the end, and the lag check did not list the partition.

**Fix.** The procedure first resets the group to the earliest offsets on Runflat. MirrorMaker only ever raises an offset, so it then restores those that it can translate. No stock command sets only the missing ones.

**Test.** `FrameworksIT.mirrorMakerMovesTopicsAndAGroupFromKafka` runs the page's command, with an expired and a compacted partition. It replaces the tester's script, which follows the old procedure.

**Cost.** One more step.
