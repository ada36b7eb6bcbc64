# What bounds a broker's memory

## Problem

Each release had a structure that no limit covered. This lists those of `kafka`, `replication` and `storage` by what bounds them.
It comes from a search for collection fields, of which those that a client controls were read. It is no proof, and nothing here was measured.
[The memory budget](memory-budget.md) adds up the pools.

## Charged to a pool or a quota

| Structure | Bound |
|---|---|
| `RequestFrameDecoder`, pending frames, held batches (`WaitingBatches`, `ValidationQueue`, `ForwardingQueue`) | `requests` and its two reserves |
| Decoded requests and what waits for them (`LeaderCalls`, `ControllerBatch`, `PendingAppends`, `ReadBarrier`, `ProducerIdApi`, `FairExecutor`) | `produce_heap`, `fetch_heap` and `other_heap`, or one tiny request per connection |
| Results of listings and descriptions | `other_heap`, beyond 8 KiB per request |
| `ResponseQueue`, `SlicedWriter`, `RecordBuffer` | Three times `responses`, and three times `other_responses` |
| `FetchSession`, `ShardReader` | `fetch_sessions` |
| `RejectionHistory`, `MetadataCache`, lookups | Their pools |
| Log tails, WAL queues, `ColdCache`, sort buffers | `storage.memory.bytes` |
| Producer rows | Two per KiB of heap. Followers accept any producer that their leader has accepted |
| Copies of rows from elections | A quarter of that, plus four per log |
| Descriptors of evicted pages | One per 4 KiB of heap, or twice that while their batches are retained |
| Unwritten evicted pages | 16 MiB, or 1/16 of `storage.memory.bytes` |

## Bounded by a constant

| Structure | Bound |
|---|---|
| `AnnouncedOrders` | 16,384 batches per shard |
| `CoordinatorEpochs` | 100,000 entries |
| `NamedCounters` | 500 names |
| `PeerReadCache` | 8 MiB and 1,024 queued requests |
| `SummaryScans` | 262,144 entries |
| `DuplicateDetector` | 64 suspended searches per leader |
| `LagWindow`, `CleanOffsetHistory`, `InputArrivals` | A few samples per log or connection |
| A snapshot that is being sent | Shares the table's rows until they change, and holds one evicted page |

## Bounded by another limit

| Structure | Follows |
|---|---|
| `ConnectionCounter`, `ConnectionPacer`, `RequestReserve`, `InputBarrier` | `max.connections` |
| Replicas, streams, proposals, flush and compaction queues | One replica per 20 KiB of heap |
| `UnsequencedProducers`, `RackRouter` | Connections times their partitions. Neither is charged |
| `TransactionTable`'s producers, `Registrations` | Transactional producers times their partitions, for 15 minutes. Each that has written also has a charged row |
| The histories of `LateCommitFilter` | 4,096 entries each per led offsets partition, plus up to 75 bytes per 192 of `group.memory.bytes`. They are not charged |
| The markers of a log search, on the controller | 32 per reported replica, only after an accepted loss of metadata. They are not charged |
| `ExtentMap`, `CommitTimes`, `SharedFiles`, `Quarantine` | The files of the volume |

## Still without a bound of their own

- Aborted transactions that cross the start of a summary, with many concurrent producers in one partition (`AbortedIndexTest`).
  Dropping them would make a reader scan several summaries, which changes the meaning of the stored and replicated ones.
- With TLS, the read buffer that a partial record keeps.
- One partition's list of producers or transactional IDs, while one task of its shard builds it.
