# An expired producer's retries were stored twice although their originals were intact

**Found by** a tester (a model), in a fault run with a producer expiration of 2 s.

**How it showed.** The original of the first retried batch was deleted, so that batch was stored again, as documented. So were the three after it.

**Cause.** The log was searched only while the producer had no row. The first retry created one, and its successors were next in sequence.

**Fix.** If a search misses the original but reads later batches of that producer epoch, `StoredSequences` keeps their end. Batches below it are searched, and the batch at it is appended despite the gap.

**Rejected.** Treating every producer with fewer than five batches as unknown needs no memory. But it searches for each new producer, and accepts gaps that can hide a missing batch.

**Tests.** `LateRetryTest.retriesOfAnExpiredProducerAreFoundAfterOneWhoseOriginalIsDeleted` fails without the fix.

**Cost.** Up to 64 entries per replica, and one search per such retry.

**Still open.** The entries are not replicated: `nextLeaderFindsTheRetriesAfterOneWhoseOriginalIsDeleted` is expected to fail.
