# A restore omitted the committed records of a formerly compacted topic

A tester (a model) tiered a compacted topic with transactions. The restore returned 50 of 1,050 records, and exited with 0.

**Cause.** The restore had its own rule: the producer's next control batch is the outcome. Compaction removes commit batches, so the next one can be a later abort, and usually there is none.

**Fix.** It uses the brokers' `SummaryScan`: a batch is aborted only if an abort batch covers its offset. It is committed once its transaction is known to have ended, which a later control batch of its producer or a later compacted offset shows.
A pass ends at the last stable offset, so a compacted offset proves that every earlier transaction had ended. The reader still continues to the producer's next control batch first, in case a pass had skipped an aborted batch.

**What remains.** A skipped aborted batch before a compacted offset, whose abort batch was never uploaded, would be restored. The uploader could list such aborts in the footer, but the objects of 0.4.0 need this rule anyway.

**Test.** `PartitionCopyTest.restoresTheTransactionsWhoseCommitBatchesCompactionHasRemoved`. The class's control batches had no first offset, unlike a broker's, which hid the difference; they have one now.

**Cost.** The reader holds the aborts between a batch and its producer's next control batch, and no longer the commits.
