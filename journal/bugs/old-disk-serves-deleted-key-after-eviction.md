# An old disk served a deleted key after its peers had evicted the range

A tester (a model) compacted a topic until a tombstone was removed, then changed it to `cleanup.policy=delete` with tiering. After the peers had evicted the range,
a broker returned with an older copy of its disk, became the leader and served the deleted value, in 4 of 4 runs. The object store's copy was right.
If the peers had evicted only a part, the replica was still out of sync after 90 s, in 5 of 5 runs.

**Cause.** A leader derived its purge offset from the segments that it held, so the follower learned of no stale range. If it did learn of one, no peer held a replacement.

**Fix.**

- A hole keeps the purge offset of the segments that it replaces, and a stale range that the head covers is evicted.
- A log that has skipped the range stores its leader's purge offset in the hole.
- The tail cache keeps evicted batches, and a replay refills it. It no longer serves those of such a hole.

The first fix also evicted all uploaded ranges of a log that was not admitted, which [deleted last copies](check-tiered-1-rejoin-evicts-last-good-copy.md). No format changes.

**Tests.** `CompactionTest.replicaThatReturnsAfterTheEvictionOfAPurgedRangeServesNoDeletedValue` and `oldDiskServesNoDeletedValueAlthoughItsLeaderNeverHeldThePurgedRange`.

**Open.** Objects record no purge offset. A leader lacks it if it has imported the range after a forced election, if 0.4.0 has evicted the range, or if it crashed before it stored the offset and has followed no leader since.
An old disk then keeps the value. `CompactionTest.oldDiskServesNoDeletedValueAlthoughItsLeaderHasImportedThePurgedRange` is expected to fail. A fix needs the offset in the head and the manifest, or a comparison with the objects.

**Not covered.** An old disk that wins a forced election keeps its values, as it does without tiering. No Spin model has both compaction and tiering.
