# A full follower of a tiered partition never evicted

**Found** by a tester, a model, on real processes: two followers had smaller volumes than their leader, and filled during an outage of the store. After the outage everything was uploaded, but both stayed full, and the partition refused writes.

**Cause.** A replica evicts only below its own remote head. Heads arrived in the leader's stream, and a full follower has none. The leader's space check covers only its own directory, and the earlier test had equal disks.

**Fix.** A full follower already polls the leader's log start, and that response has the head. It now adopts it. If the head is beyond its committed offsets, it first subscribes and skips to the high watermark, as for a compacted topic.
Both are rules that `spec/tiering.pml` has. Adopting a head that is cut at the follower's own end would need no skip, but is not modelled.

`TieringTest.fullFollowerEvictsAfterAnOutage` has both cases.
