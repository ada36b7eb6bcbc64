# One rack's failure takes a moving partition offline

**Open.** Found by a tester, which is a model: during a move from [1, 2, 3] to [4, 2, 3], brokers 1 and 4 were killed, and no leader was elected in 3 of 3 runs.

**Cause.** `PartitionInfo.isElectionQuorum` assumes that the old and the new replica may have formed a quorum. It ignores that `ReplicaSet.computeHighWatermark` also needs two of the targets.

**Test.** `QuorumElectionTest.electsALeaderAfterTheSourceAndTheDestinationOfAMoveFail`, which is expected to fail.
