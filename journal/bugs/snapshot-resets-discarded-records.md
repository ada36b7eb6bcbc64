# A snapshot reset a log with discarded records without a quarantine

Reported by a model. A replica missed a forced election, and returned after the leader's log start had reached the replica's log end. It reset its log, and with it the last copy of the discarded records.

**Cause.** `Follower.onSnapshot` compared offsets, which a forced election reuses.

**Fix.** After a missed forced election, a follower installs a snapshot over its records only if the snapshot's history reaches back to the epoch of its subscription, which means that the leader has compared the
logs. Otherwise it moves its whole log to the quarantine. With [the longer history](full-follower-deletes-discarded-records.md), the leader normally names the divergence instead.

The other truncations, the skip, the adoption of a peer's log start and the deletion of an unused log were read for the same mistake. They already check for a missed election or follow a comparison.

**Tests.** `ForcedElectionTest.recordsAreQuarantinedAfterTheLeaderDeletedTheirOffsets` and, on real processes, `LostReplicaIT.returningReplicaQuarantinesRecordsWhoseOffsetsTheForcedLeaderHasDeleted`.

**Cost.** Without enough history, a replica that only lagged also copies its log to the quarantine.
