# A follower exceeded its own `group.memory.bytes`

**Found** as a known issue: a follower applied whatever its leaders had admitted, as after a restart with less heap.

**Fix.** While the limit of groups or of transactional IDs is exceeded, a follower discards its store at its next entry. It loads it at its election, and
tries every 60 s. The discarded size still counts for admission, so that the cluster stores no more than before.

**Tests.** `MemoryLimitTest.followerStaysWithinItsOwnLimit`, and the two tests after it.

**Cost.** Such a follower reads its log before it coordinates. It also restarts the timeouts of its open transactions.

**Not covered.** A leader loads its partitions whatever their size, because their groups would otherwise have no coordinator.
