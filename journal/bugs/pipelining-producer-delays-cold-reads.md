# A pipelining producer made cold reads wait for a stalled disk

**Found by** the developer (a model) of an [earlier fix](idle-connection-keeps-leader-on-slow-disk.md). Cold reads waited for up to 15 s, and the move that followed could reorder batches.

**Cause.** The leader stays on its degraded disk to keep the order of a producer without idempotence, and read only from that disk.

**Fix.** While the handover is deferred, `PeerReadCache` also asks a peer and serves the batches from memory. Such a read does not count as waiting, so it moves no leader.
A copy that lacks tombstones beyond the leader's clean offset is refused. The local reads that remain are limited to 8 per log on a degraded disk.

**Tests.** `DeferredHandoverTest` and `DirectoryHealthTest.abandonedReadsDoNotAccumulateOnADegradedDisk`. `pipeliningProducerDoesNotDelayAColdRead` expected a handover,
which `pipeliningProducerKeepsTheLeaderUntilItPauses` forbids for the same workload. It now expects the records, within the same 2 s.
With peer reads patched to apply to every cold read of a leader, 400 simulator seeds passed.

On real processes, with the leader's reads and writes stalled under a librdkafka producer, a consumer replayed 480 MB in order in 9.7 s. Its longest wait was 0.5 s, and no leader moved (1 run).

**Cost.** Each shard reads 1 MiB at a time in this way, over the network. Both disks read the data.

**Still open.** Timestamp lookups wait, and so do other producers once the leader's [memory reserve](pipelining-producer-delays-other-producers.md) is full. Only a move helps those producers, and it can reorder.
