# `cluster status` exits with 3 while no partition accepts writes

**Open.** Found by a tester, which is a model: the command printed `DEGRADED` and `0 below min.insync.replicas` while no record was acknowledged, in 3 of 3 runs.

**Cause.** `NamedPartition.isBelowMinIsr` omits `RackRule`, which `PartitionInfo.lacksWritableReplicas` includes.

**Test.** `RackStatusTest.partitionWithinOneRackIsBelowMinIsr`, which is expected to fail.
