# Transactions in a log: table, index, compaction and checks

## Problem

Every replica needs the last stable offset and the aborted batches of its log without reading segments, also after a skip, a
reset or a WAL bypass, in which it never sees the batches. The [design](transactions-design.md) gave rules for this that were only reasoned.

## Decisions

| Subject | Design | Built | Why |
|---|---|---|---|
| Undo | An undo log for the table and the index | Only for the table. An abort enters the index when it commits | Readers stay below the last stable offset, so they need no uncommitted abort. The index is then append-only, and images share its pages |
| Lookup | | Pages of 256 entries, sorted by producer, with the lowest first offset of all later pages | A list by control offset, as in Kafka, needs a scan as long as the longest open transaction |
| Rollback | A durable *invalid* flag, and an empty skip before admission | The quarantine copy already reads every discarded batch. It collects the first offsets from their control batches, and the truncation entry reopens those transactions | The skip would have to wait for a commit of the forced leader, which can need this very follower. No message and no flag remain |
| Purge of an abort | The tombstone rules | Those, and the index has a purge offset of its own | See below |
| Summaries | The lowest first offset and a range of control batches | A range. Only transactions wholly inside it leave the index | With the first form, one long transaction makes every reader of its span rescan its summary. Now a reader needs at most one |
| A rebuilt summary | | A cache per shard, which delays new scans when it is full | With plain LRU eviction, a Fetch of 100 partitions advances each scan by one step and evicts it before the next |

The tombstone rules are not enough for aborts, because the index travels apart from the ranges. A replica that missed a purge gets
an index without the entry by a skip, and still holds the aborted record. For a tombstone, its own pass is harmless. Here it
would take the record for committed, let it supersede the real value, and mark the range clean. `spec/aborted.pml` has that counterexample
(`aborted-no-stale-pass-check`). So a range that is not clean up to the index's purge offset is stale, and no pass reads it.

Wrong guess: the index first dropped only whole pages. Under steady aborts the last page never qualified, and 40 simulator seeds purged twice.
With exact removal, 500 seeds purge 5,352 times.

## Measured

16 producers aborted 900,000 times in 100 partitions within 47 s, on three brokers that shared three busy cores. A broker kept 1,208 pages and 100
summaries instead of 3,600 pages. A `read_committed` consumer got exactly the 100,000 committed records in 1.0 to 2.8 s, against 0.9 to 1.5 s for all
records with `read_uncommitted`. It got the same after one broker lost its files and another was killed.

A log without transactions has one null field, and tests one attribute bit per batch. That cost was not measured.

## What the checks found

`TransactionChecker` serves the simulator and `bench run`. With one safety rule removed at a time, 60 seeds of `TRANSACTIONS` fail for 12 of 14 rules.
They miss `transaction-delivery-commit` and `transaction-offsets-registration-wait`, which only unit tests catch.

| Finding | Kind |
|---|---|
| A leader aborted an orphan below `min.insync.replicas` (2 of 650 seeds) | Bug |
| A delayed V1 TxnOffsetCommit on a connection that stayed open joined a later transaction, and lowered the committed offset (1 of 2,700) | Bug. The probe that admits a plain commit proves only an open socket. If another connection may have overtaken the request, the coordinator now closes its connection, as for EndTxn |
| A load report during a shutdown read the released memory of a closed log (1 of 1,500) | Bug, unrelated to transactions |
| A V1 abort succeeds after a timeout has already aborted, and the next request is fenced | The client's check took the abort for proof that no timeout had occurred. It now does so only for a commit, or an abort within the timeout |
| A plain write was acknowledged after the final read | The final read started too early. It now waits for that write |

## Limits

- A transaction that crosses the start of a summary stays in the heap. Many thousands of concurrent aborting producers in one partition therefore weaken the bound.
- A skip in a WAL bypass encodes the log's whole index on the heap. The bypass keeps at most one deferred update waiting, and does not charge it to the reserve.
- A rollback cannot read a control batch in a remote, absent or corrupt range, so it [also reopens the leader's transactions](../bugs/evicted-commit-marker-splits-replicas.md).
- The simulator runs no forced election with transactions, and no fetch session with `read_committed`.
