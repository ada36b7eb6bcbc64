# An old disk serves a deleted key after its peers have evicted the range

**Open.** A tester (a model) compacted a topic until a tombstone was removed, then changed it to `cleanup.policy=delete` with tiering. After the peers had evicted the range,
a broker returned with an older copy of its disk, became the leader and served the deleted value, in 4 of 4 runs. The object store's copy was right.
If the peers had evicted only a part, the replica was still out of sync after 90 s, in 5 of 5 runs.

**Cause,** by reading. A leader derives its purge and clean offsets from the segments that it holds, and `RemoteRangeTracker.replaceWithHole` drops their `CompactionState`.
So the follower learns of no stale range. If it does learn of one, no peer holds a replacement, and `selectEvictedExtents` does not evict a stale range early.

**A fix needs** a purge offset that survives the eviction and reaches replicas that never held the range, and the eviction of stale ranges that a remote head covers.

**Test.** `CompactionTest.replicaThatReturnsAfterTheEvictionOfAPurgedRangeServesNoDeletedValue` is expected to fail. The partial eviction has no test.
