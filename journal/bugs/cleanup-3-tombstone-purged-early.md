# A tombstone was removed seconds after a replica served its value

A tester (a model) read a deleted value from a returning broker, and the tombstone was gone 2 to 10 s later.

**Cause.** The time counted from a stamp in the tombstone's range, which a backfill copies. The value is in another range. A wiped or removed replica left no time at all.

**Fix.** `CleanOffsetHistory` records since when the whole replica has been clean up to each offset, by the monotonic clock. It starts empty when a replica opens, and again when one leaves the partition.
A stored time was rejected: a replica cannot know what its peers served while it was down. The stamp is still written, for merging and for peers of earlier releases.

A disk rollback has [its own entry](w13-rollback-restores-deleted-value.md).

**Tests.** `CompactionTest.backfilledTombstoneStaysAfterTheReturningReplicaHasRemovedTheValue`, which holds back the returning replica's pass and so has no race, and the two `tombstoneStaysAfterTheLastReplica` tests.

**Cost.** A partition removes tombstones only after `delete.retention.ms` without a restart or a removal of one of its replicas.
