# A migrated Streams application counted wrongly

**Found by** a tester (a model). After the documented migration, 70 to 81 of 200 counts were one too low, without an error.

**Cause.** The state directories hold Kafka's changelog offsets, which mean other records in the copy. The page forbade copying only the groups' offsets.

**Fix.** A step of the cutover discards all offsets outside the groups: Streams' state directories, Flink's source state and a sink's own offsets. A broker cannot tell such an offset from a valid one.

**Test.** The tester's script passes with that step. No test of the project migrates a Streams application, and the steps for Flink and for sinks were not run.

**Cost.** Each instance rebuilds its state from the changelogs.
