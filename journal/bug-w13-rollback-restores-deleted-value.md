# A disk rollback restored a value whose tombstone a follower had removed

A known issue: after a rollback that is [not recognized](compaction.md#an-old-disk-as-a-peer), a replica served a deleted value until its next pass.

**Cause.** A replica learns of its stale ranges from the leader's purge offset, and the leader did not know of a follower's purge.

**Fix.** A purge takes two rounds of `ExpiryRequest`. The second announces the offset that all replicas reported in the first, and each adopts it as a peer's purge offset.

**Still open.** The announcement is not stored. The value is still served if the leader has restarted before its own purge, or if the restored replica leads.
`CompactionTest.restoredReplicaServesNoDeletedValueAfterARestartOfTheLeader` is expected to fail.

**Test.** `CompactionTest.restoredReplicaServesNoValueWhoseTombstoneAFollowerHasRemoved`.

**Cost.** Tombstones stay for one more query, which takes a second or two. The request has 12 more bytes, which earlier releases ignore.
