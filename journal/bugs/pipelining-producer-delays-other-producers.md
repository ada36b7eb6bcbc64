# A pipelining producer made other producers wait for a stalled disk

**Found by** the developer (a model) of an [earlier fix](idle-connection-keeps-leader-on-slow-disk.md).

**Cause.** The leader stays on its degraded disk for a producer without idempotence, which then fills the memory that all producers share.
Also, an idempotent retry that read its original from that disk did not count as waiting, so even an idle connection kept the leader.

**Fix.** While the handover is deferred, idempotent and forwardable batches may use the memory reserve that followers use on a healthy disk. They still count as
waiting, so the move happens when it did before. A retry's search counts after 250 ms.

| Rejected option | Reason |
|---|---|
| Move at once | It reorders the pipelining producer's batches |
| Do not count a batch in the reserve as waiting | Its commits would extend the deferral until the held batches are refused, which also reorders |
| Repay the whole reserve before other appends continue | On a slow disk that could block other partitions for 15 s, and so move them |

**Tests.** `DeferredHandoverTest`: `pipeliningProducerDoesNotDelayAnIdempotentBatch`, the two after it, and `idleConnectionDoesNotKeepTheLeaderWhileARetryWaitsForItsOriginal`. `MemoryBudgetTest`.

On real processes with 32 MiB of memory, the leader's writes stalled for 14 s under two librdkafka producers. The idempotent one's longest acknowledgment
fell from 10.6 s to 0.5 s. Both stayed in order, and the leader did not move (1 run each).

**Cost.** A degraded directory can use 125% of `storage.memory.bytes`. Until the reserve is repaid, its other appends get half of the disk's rate.

**Still open.** The reserve is finite: at 1 GiB it covers 15 s at about 35 MB/s (`pipeliningProducerDoesNotDelayIdempotentBatchesBeyondTheMemoryReserve`, expected to fail).
Timestamp lookups, cold retries and other producers that a move could reorder still wait for a pipelining producer.
