# A slow disk moved the leader of a producer without idempotence

**Found by** reading. The leader moved during any reassignment, and after 15 s without a commit if a follower's disk was degraded too. Any move can reorder a batch that is delayed by 100 ms.

**Cause.** The WAL bypass and the deferral excluded all reassignments, although only some need the leader's copy. The bypass counted no degraded follower, although it may still work.

**Fix.** The bypass runs while the followers satisfy the commit rule, including that for a reassignment's targets. A handover is deferred until the reassignment can drop the leader.
After each 5 s without a commit, the leader alternates between its own disk and degraded followers. `spec/bypass.h` already lets a bypass start at any time.

**Tests.** `DeferredHandoverTest.stallDuringAReassignmentDoesNotReorderADelayedBatch` and `stallWithoutEnoughFollowersDoesNotReorderADelayedBatch`, `WalBypassTest.bypassContinuesInAReassignmentWhoseOtherTargetsCanCommit`,
`RecoveredLeaderTest.leaderStaysDuringAReassignmentThatRetainsIt`.

**Cost.** A reassignment that retains a leader with absent ranges waits until its disk has recovered, or the leader has moved.

**Second fix.** With two replicas the leader still moved after 15 s, since a substitute could not join beside it. It also moved if no such producer had written to it, so a first burst could meet that handover.
Now [every leader stays](../decisions/long-disk-stalls.md) outside the offsets topic, and its substitute joins the ISR. `DeferredHandoverTest.stallWithOneFollowerDoesNotMoveTheLeader` and
`slowDiskDoesNotMoveTheLeaderOfAFutureProducer` failed before. Two tests of `SlowLeaderDiskTest` had required those moves, and now forbid them.

**Open.** A leader still moves if a healthy replica cannot join the ISR for 15 s: below cluster version 5, or if its snapshot needs evicted producers from a disk whose reads stall.
