# The drain of a full ISR member never ended

**Found by** a tester, which is a model. Three brokers were full. After a fourth was added, the drain of an ISR member completed no move.

**Cause.** Among equally unhealthy followers, `LeadershipPolicy` removed the first, which could be a target. `PartitionInfo.canAdmit` then
refused that target because of the source, and a completion needs k targets in the ISR.

**Fix.** Both rules use `PartitionInfo.hasIsrPrecedence`: in equal conditions, a complete retained replica precedes one that the reassignment drops.
This only chooses among ISR changes that were already safe.

**Rejected.** Ignoring the sources whatever their condition. A full or stalled target would then block the writes that a healthy source still commits.
So a move from a healthier source waits while fewer than k targets are healthy, and the progress line names the unhealthy one.

**Tests.** In `LostReplicaTest`: `fullSourceLeavesTheIsrBeforeAFullRetainedReplica` and `fullRetainedReplicaReplacesOnlyAFullSourceInTheIsr`.
On real processes, the drain now completes.

**Cost.** By the code, a controller of 0.2.0 refuses such an admission, which the leader repeats after 50 ms until that controller is upgraded.
