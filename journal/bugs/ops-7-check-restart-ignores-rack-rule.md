# `check-restart` passes for a broker whose stop ends all writes

**Open.** Found by a tester, which is a model: the check passed, and 0 of 4 partitions accepted a write while that broker was stopped, in 3 of 3 runs.

**Cause.** `NamedPartition.dependsOnBroker` counts a complete substitute in the leader's rack, and omits `RackRule`.

**Test.** `RackStatusTest.partitionDependsOnTheOnlyBrokerOfTheSecondRack`, which is expected to fail.
