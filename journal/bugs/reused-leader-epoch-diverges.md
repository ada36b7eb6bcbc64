# Replicas diverged after two metadata histories used one leader epoch

**Found by** a tester (a model), by reading the code.

**How it showed.** Lost entries elect broker 1 in epoch 1, and controllers that continue from an old disk elect broker 3 in epoch 1. Both acknowledge writes. After the loss was accepted, broker 1 led with `1, 10, 11, 12`, and broker 3 joined the ISR with `1, 20, 21, 12`.

**Cause.** Replicas compared only epochs and offsets, which identify a record only if each epoch has one leader. The acceptance's epoch margin separates later elections, not those before it.

**Fix.** A leader gives its epoch marker an ID, from its directory ID and the time. The WAL, checkpoints, snapshots and streams carry it.

- A follower that has missed a forced election compares the IDs in the leader's `LogOutline`, and quarantines its records from the first conflict on.
- Backfill, repair and compaction's reads from peers made the same assumption. A range response now has the peer's markers, and a fetch ends before a conflict.

**Rejected designs.** A checksum of the last common batch fails once compaction, retention or a skip has removed that batch. Quarantining every follower's log removes the sources of an incomplete winner's backfill.

**Cost.** In version 3, 8 bytes per marker on disk, 17 per marker on a stream, 20 per epoch in a range response, and up to 36 per history piece. Release 0.2.0 ignores a piece's suffix.

**Still open.** A marker that 0.2.0 wrote or replicated has no ID and matches any. `RetainedLogTest.replicasAgreeAfterTwoHistoriesUsedOneLeaderEpochWithoutMarkerIds` is expected to fail.

**Tests.** In `RetainedLogTest`: `replicasAgreeAfterTwoHistoriesUsedOneLeaderEpoch`, `followersOfTwoHistoriesAgreeAfterCheckpoints` and `backfillTakesOnlyTheCommonPrefixFromAnotherHistory`. The simulator and the models have one metadata history.
On real processes, all nodes but one broker were restored from a backup. A consumer read 50 different records after a handover, and none with the fix.
