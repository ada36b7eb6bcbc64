# A reassignment stopped the commits of a leader on a stalled disk

A tester (a model) stalled a leader's disk, and then reassigned replicas 1,2,3 to 1,2. Nothing was acknowledged for the remaining 30 s of the run. The bug was in no release.

**Cause.** Once enough targets are in the ISR, a commit needs k durable targets. The leader was one of them, its substitute was not, and the leader [stayed](../decisions/long-disk-stalls.md) without a limit.

**Fix.** A degraded leader moves if its followers could commit but the other targets cannot. It then leaves the ISR, as in 0.4.0. Counting its substitute as a target was rejected, because the completion drops that copy.

**Cost.** One move. With a producer without idempotence it comes after 15 s without a commit, since it can reorder batches.

**Tests.** `LeaderSubstituteTest.leaderMovesIfTheTargetsOfAReassignmentCannotCommitWithoutIt` and the two after it.
