# A quarantine blocks the backfill of a partition with two replicas

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** The quarantine takes the space for the backfill, and the replica stays incomplete.

**Cause.** `QuarantineVerifier` releases a quarantine only after it has verified two peers.

**Test.** `FullQuarantineTest.partitionWithTwoReplicasIsBackfilled` is expected to fail.
