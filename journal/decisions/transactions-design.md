# Transactions on today's code

**This is a design. Nothing of it is built.** It was written for release 0.3.0. `spec/transactions.pml` checks the protocol below; the changes for today's code come from reading that code, and are not modelled or measured.

A *participant* is a partition or group that a transaction writes. A *control batch* is Kafka's transaction marker. *V1* keeps the producer epoch between transactions, and *V2* (KIP-890) raises it. The LSO is the last stable offset.

## Protocol

The coordinator's state is in the offsets topic. A transactional producer ID has the top bits `011`, its coordinator's partition and 47 bits of an allocated ID. Every transaction has a number.

A leader holds a transaction's first batch until the coordinator grants it from memory. The batch and its registration then commit in parallel. EndTxn responds when the decision commits, and the control batches follow.
Every replica derives a table of open transactions and an index of aborted ones from its log. Fetch omits aborted batches itself.

| Rule | Check `transactions-no-…` |
|---|---|
| AddPartitionsToTxn responds once earlier decisions are delivered to those participants | `addition-wait` |
| A V1 EndTxn needs a connection that is newer than the transaction's start, or has registered a participant | `connection-rule` |
| A batch waits while an older epoch's transaction is open | `batch-wait` |
| A batch, also a duplicate, is acknowledged only after its registration has committed | `registration-wait` |
| A participant gets decisions in number order, each after the previous acknowledgment | `decision-order` |
| A decision with an applied number appends nothing | `decision-number` |
| A decision waits while an older epoch's transaction is open | `decision-wait` |
| A decision is acknowledged once the log end at that moment is committed | `delivery-commit` |
| A leader queries the coordinator about each open transaction | `query` |
| A query registers an unlisted participant if its epoch is current and has ended no transaction | `late-registration` |
| *Orphaned* aborts only the queried transaction, in the same leader epoch | `reply-binding` |
| The client's part: a V1 producer that abandons a batch raises its epoch. Otherwise that batch can join its next transaction | `client-bump` |

A grant must also be newer than the producer's last control batch. Removing that had no counterexample with one partition (126,106 states), so it has no check.
The model has one transactional ID. It omits InitProducerId retries, sequences, offsets, ID rotation, expiry, storage and forced elections.

## What must change

### Quorum commit

The model's election truncates any uncommitted suffix, which covers both commit rules.

| First design | Now |
|---|---|
| Every ISR member has the high watermark | A member can lag, and its LSO with it. A new leader shows no LSO, sends no query and acknowledges no decision before its epoch marker commits |
| A replica that expects leadership holds requests for 200 ms, and a batch waits 440 ms for its coordinator | A crash [stops writes for 266 to 602 ms](quorum-commit.md). Hold while `isLeadershipExpected`, up to the request's timeout, and repeat on the metadata change. A pause of 0.5 s at a coordinator's crash is not assured |
| The coordinator fails over to any ISR member | Two simultaneous failures stop it until a replica returns. Its open transactions then hold the LSO of healthy partitions. A participant still never aborts by itself |

### WAL bypass

| First design | Now |
|---|---|
| A leader's recovery replays its control batches | [Dropped batches](../../docs/slow-disks.md) never reach its WAL. The skip that `JournalBypass` writes must have the table and index *exactly at the high watermark*: a transaction with an uncommitted control batch is open in it |
| A skip is rare, so it has the whole index | Each checkpoint or new log start in a bypass can write one. Share the index's immutable pieces, and count them against the reserve |
| The leader has its recent records | They can come from the cold cache or a peer. Filter aborted batches above `ReadablePartition.read`, by the index alone |
| Old index entries merge into summaries, which are rebuilt from control batches | Rebuild through `ReplicaReader`, and merge no entry whose control batch is absent |
| Control batches may use the memory reserve | Ordinary batches use it in a bypass, and can fill it. Control batches need their own allowance, or a full reserve stops the LSO |

The offsets topic neither bypasses nor skips, so the coordinator needs no rule. A transactional producer does not keep a leader on a slow disk.

### Log starts in the metadata

| First design | Now |
|---|---|
| A lowered log start invalidates a follower's table | [A log start never falls](deleted-prefixes.md). Only a truncation below the committed offset needs that flag |
| The LSO is limited by the log start | By the *committed* one. If an open transaction starts below the local log start, the LSO is unknown while that is. Otherwise an election could lower it |
| DeleteRecords may pass an open transaction | Any later leader may apply the prefix, so this belongs in the log's own change of its start. It keeps open transactions, and index entries whose control batch remains |
| A participant that the metadata lacks counts as delivered | After an accepted loss, a partition can return with its records. Keep its decision while `retain.unassigned.logs` is set |

### Cluster time

| State | Clock |
|---|---|
| An idle ID, after 7 days | Store `estimateWriteTimeMs`, and expire by `ClusterTime.getMinAgeMs`. Nothing expires without a reading. `RetentionRestart` must restamp IDs of another timeline |
| A transaction's timeout | The monotonic age since this replica applied the start, because the cluster time stops without controllers. Also the cluster time's age, or repeated restarts extend it forever. Both are lower bounds, so either suffices |
| The start time in DescribeTransactions | A separate wall clock value, which expires nothing. A write time has a random origin |
| A producer's row after a control batch; the purge of aborts | Monotonic, like producer state and tombstones today |

### Read barrier and `ReadBounds`

- `ReadBounds` gains the LSO, and `removeHighWatermark` clears both. `Replica.getReadBounds` is the only code that computes it.
- The LSO is a function of the committed log and log start. So `confirmHighWatermarkAt` proves it, lease included, and it needs no new barrier or listener. ListOffsets keeps `awaitConfirmation`.
- A `read_committed` Fetch that ends at the LSO needs that proof even below the high watermark. It also parks by the LSO, or it would respond in a loop during an open transaction.
- `FetchSessionPartition` sends the high watermark as the LSO today. A session must report a change of the LSO alone.
- EndTxn responds before the control batches, so a later read may miss the transaction. The checker must allow that.

### `ProducerKind`

- Add `TRANSACTIONAL` and `CONTROL`, from the header's attributes. `isOrdinaryAppend` and `continuesAfterStateLoss` test for `IDEMPOTENT`, so both exclude them already.
- Callers use `!hasSequences()` for "has no producer ID": forwarding, the handover barrier and retry ordering. A control batch has an ID and no sequence, so split that predicate first.
- `TransactionRules` runs before `DuplicateDetector`, which must not search for an unknown transactional producer. `ProducerStateLoss` would accept nearly all of them, by their distance from the next producer ID.
- `hasProducerCapacity` must not reject a control batch.
- An append can wait while the leadership moves away and back. So a control batch names its leader epoch, and its conditions are evaluated at the append.
- `LossAcceptance` skips producer IDs at random. It must stay below the prefix `011`, and the coordinator must reject an ID that it already has.

### The `coordinator` module

| First design | Now |
|---|---|
| `TransactionStore` is beside the groups' store | A partition has one runtime, which trims its log. `GroupStore` delegates to it, in `applyChange` and `exportChanges`, and `LogEntry` gets the new tags |
| Replay validates each entry's epoch and number | Keep that. The runtime only discards entries of another leader epoch, and the store has only committed ones. Pending writes and deliveries belong to the `Leadership` |
| The grant is immediate | Use `runAsLeader`. `respondToRequest` would add a round trip, and the model allows stale grants |
| Rejections and *Orphaned* wait in `ReadQueue` | That class is gone. Use `readStore`, which waits for earlier writes and then confirms the leadership without a lease |
| Requests are held | `ConfirmedResponses` assumes that a held response follows a committed write. One that a delivery releases does not, so it must pass the barrier again |

### `RpcClient`

| First design | Now |
|---|---|
| One request gets `Granted` and later `Registered` | A request has one response. Send two requests together, with IDs for `isResponseTo` |
| A request is repeated after 50 ms | A timeout closes the connection and fails all its calls. The service responds *pending* before that timeout, so that a stalled partition fails no other. The caller repeats, and replaces a closed client |
| One message per event loop turn | One per request, since the shard cycle already makes one write per socket |
| Any number of open requests | Responses are matched by a linear scan, which held requests make quadratic. Index the calls by ID |

The feature needs `ClusterVersion.TRANSACTIONS`, `ProtocolVersions.TRANSACTIONS` and a format version for the new pieces of `HistoryImage`. They can be 4 only until 0.4.0 is released.

## Division of the work

Each developer owns the tests of the same packages, and first commits the interface in the last column. No file has two owners.

| Developer | Owns | Work | First commit |
|---|---|---|---|
| 1. Storage | `common`, `storage`; `replication.compaction`, `.follower`, `.protocol` and `.repair`; `SnapshotSender`; `spec/compaction.pml`, `spec/checks.txt`, `spec/README.md`; the storage, compaction, ranges and slow disk pages | Table, index, undo log and format; skips and the bypass; compaction, with its model first; summaries last | Control batches in `RecordBatches`, and `PartitionLog.getTransactionHistory` |
| 2. Participant | The rest of `replication`, with a new `.transaction`; `transport`; `kafka.record`, and `kafka.produce` without `ProducerIdApi`; `simulator`, `testkit`; `tools/mutations.toml`; the replication page | Admission, decisions, queries, the LSO, the internal messages; simulated transactions with delayed requests | The messages, `ProducerKind`, `ReadBounds`, `PartitionError` and the protocol version |
| 3. Coordinator | `coordinator`; `groups`, with a new `.transaction`; `metadata`, `controller`, `controller-protocol`, `lifecycle`, `server`; `spec/schema.txt`; the groups and configuration pages | Store, delivery, timeouts, expiry, pending offsets, settings, metrics and wiring | The coordinator's request and result types, the cluster version and the ACL resource |
| 4. Clients | The rest of `kafka`, with a new `.transaction`; `workload`, `bench`, `cli`, `integration-tests`; the README, the changelog and all other pages | Handlers, ACLs, features, `read_committed` in Fetch and ListOffsets; the history checker and the frameworks | The history checker in `workload`, on which the simulator then depends |

Developer 2 needs the first commit of 1, developer 3 that of 2, and developer 4 those of 2 and 3. FindCoordinator keeps rejecting transactional IDs until the checker passes under faults.
