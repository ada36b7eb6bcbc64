# A lost range hid intact earlier records from `read_committed` consumers

A tester (a model) found it on real processes: 34 of 48 committed records below the range arrived.

**Cause.** A read inside a summary of aborted transactions first scanned that summary to its end, and failed if any part was unreadable.

**Fix.** A scan tracks which transactions are still open, and a read may use the prefix in which all are decided. A scan passes a lost range, since a later control batch names its transaction's first offset.
That also covers a missing object of a tiered topic. A scan now runs only just ahead of its reader, who finds the batches in the cache, instead of reading up to 64 MiB twice.

That alone gave 47 of 48 records: with four producers, some transaction usually has its control batch in the lost segment. So a summary now ends with its segment, and the transactions that cross that boundary stay in the index.

**Tests.** `SummaryScanTest`, `TransactionLogTest.lostRangeInASummaryHidesOnlyTheTransactionsThatItLeavesUndecided` and `TransactionHistoryTest.summaryEndsWithItsSegment`.

**Cost.** A local segment with summarized aborts keeps one summary, and one entry per transaction that crosses its end.

**What remains.** A range can also be lost inside a summary: within a segment, in the store, or in a summary that is older than this rule or than its segments. The outcome of a transaction whose control batch is in that range is lost with it,
and a consumer stops at that transaction's first record. A fix needs a second copy of the summarized aborts on disk. `TransactionLogTest.summarizedTransactionKeepsItsOutcomeWhenItsControlBatchIsLost` is expected to fail.
