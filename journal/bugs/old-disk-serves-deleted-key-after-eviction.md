# An old disk served a deleted key after its peers had evicted the range

A tester (a model) compacted a topic until a tombstone was removed, then changed it to `cleanup.policy=delete` with tiering. After the peers had evicted the range,
a broker returned with an older copy of its disk, became the leader and served the deleted value, in 4 of 4 runs. The object store's copy was right.
If the peers had evicted only a part, the replica was still out of sync after 90 s, in 5 of 5 runs.

**Cause.** A leader derived its purge offset from the segments that it held, so the follower learned of no stale range. If it did learn of one, no peer held a replacement.

**Fix.**

- A hole keeps the purge offset of the segments that it replaces, and a stale range that the head covers is evicted.
- A leader that has skipped the range never had that offset, and objects do not record it. So a log that is not admitted evicts all that its head covers, durably and before its admission.
- The tail cache keeps evicted batches, and a replay refills it. It no longer serves those of such a hole.

A purge offset in the head would spare the second rule's evictions. It was rejected by reading, since the objects of 0.4.0 lack it.

**Cost.** After an old disk, a forced election or an accepted loss of metadata, a follower of any tiered topic reads its uploaded records from the store, as a replaced disk does. No format changes.

**Tests.** `CompactionTest.replicaThatReturnsAfterTheEvictionOfAPurgedRangeServesNoDeletedValue` and `oldDiskServesNoDeletedValueAlthoughItsLeaderNeverHeldThePurgedRange`.

**Not covered.** An old disk that wins a forced election keeps its values, as it does without tiering. No Spin model has both compaction and tiering.
