# Gap batches count for `retention.bytes`

**Found by** a tester (a model). One-record batches alternated between new keys and one frequent key. 216 of 2,200 keys were deleted although the live batches had 64% of the limit.

**Cause.** Each run of removed batches leaves a gap batch of 61 bytes. Retention counted a segment's stored bytes, which include them.

**Fix.** A pass counts its output without gap batches, both when it measures and when it rewrites, and passes each segment's size to `PartialExtentSizes`. That class reads a compacted segment whose size it does not know.
Storing the size was rejected: segments of format version 2 and copies in compressed blocks would need the read anyway.

**Tests.** `RetentionTest.gapBatchesDoNotCountForRetentionBytes` fails without the fix, and `liveBatchesJustBelowRetentionBytesAreKept` is its control. `gapBatchesDoNotCountForRetentionBytesAfterARestart` covers the read.
The simulator's `RetentionChecker` required the deletions that gap batches caused. It now reads the compacted ranges and subtracts their gap batches.

On three real brokers, the tester's script now keeps all 2,200 keys. It was run once.

**Cost.** After a restart or a copy, a leader with `retention.bytes` reads its compacted segments once under the background budget, unless a pass rewrites them first. A log of tiny batches can take almost twice the limit on disk.
