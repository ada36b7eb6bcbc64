# One stalled disk reordered records

A tester (a model) stalled each disk for 4 s. librdkafka, and kafka-python with its own client ID, stored records out of order.

**Cause.** The stall moved the leaderships, and these clients reorder at any move. By reading, librdkafka's 31 duplicates in one run were batches that
were replicated but uncommitted at the election: they get `NOT_LEADER_OR_FOLLOWER`, and the new leader keeps them. That was not confirmed in a run.

**Fix.** The controller no longer forces a handover whose only reason is a degraded disk, and withdraws it when the disk recovers. The leader defers
it while a connection that has sent it a batch without a producer ID is open, whatever the client. It gives way after writes have been blocked for
15 s, because the refusals that follow would reorder too.

**Tests.** `SlowLeaderDiskTest`, and `FencingTest.leavesAHandoverForADegradedDiskToTheLeaderAndWithdrawsItOnRecovery`.
`ControllerFailoverTest.resumesHandoverOfPreviousTerm` now starts its handover with a full disk, under the same limits.

**Cost.** While such a partition's leader has a degraded disk, its cold reads wait for that disk, no substitute replaces it, and a second slow disk
delays its commits. Its writes are limited to that disk's rate once the memory is full. The rule needs cluster version 3.
