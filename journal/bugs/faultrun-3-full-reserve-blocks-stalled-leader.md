# A leader on a stalled disk accepted no writes once its memory reserve was full

A tester (a model) stalled a leader's disk, and paused a follower several times. Writes then stopped until the disk recovered, although two replicas were healthy. The bug was in no release.

**Cause.** A batch with a WAL entry stays in memory until the disk takes it. Each end of a bypass adds such batches, until they fill the reserve. The leader [stayed](../decisions/long-disk-stalls.md) without a limit.

**Fix.** It moves once a batch has found no memory and nothing has committed for 2 s, if enough followers are healthy. Dropping those batches was rejected, since the model has a counterexample for it.

**Cost.** Writes stop for those 2 s, or for 17 s while a producer without idempotence is connected, since a move can reorder its batches.

**Test.** `WalBypassTest.leaderMovesOnceEndedBypassesHaveFilledItsMemoryReserve`.
