# A drain waited for a replica that went down during its rebuild

**Found by** a tester, which is a model. A broker was killed while it rebuilt a replaced disk. The drain of another broker waited for its return.

**Cause.** A completion [without an absent target](operator-3-drain-of-two-lost-brokers.md) still required that target to be complete, although
it counts as none of the k copies.

**Fix.** The leader and the controller require only `PartitionInfo.getRequiredTargets` to be complete. `spec/brokers.h` already counts only the targets in the ISR.

**Tests.** `LostReplicaTest.moveCompletesWithoutALostRetainedReplicaThatWasIncomplete`. On real processes, the drain now completes.

**Cost.** The source is dropped while that replica is incomplete, which leaves as many complete copies as before the move.
