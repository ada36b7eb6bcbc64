# Gap batches count for `retention.bytes` (open)

**Found by** a tester (a model). One-record batches alternated between new keys and one frequent key. 216 of 2,200 keys were deleted although the live batches had 64% of the limit.

**Cause.** Each run of removed batches leaves a gap batch of 61 bytes. Retention counts a segment's stored bytes, which include them.

**Possible fix, not attempted.** A segment could store the size of its gaps. Checkpoints, copies between replicas and partly deleted segments would all have to carry that number.

**Test.** `RetentionTest.gapBatchesDoNotCountForRetentionBytes` is expected to fail. `liveBatchesJustBelowRetentionBytesAreKept` is its control.
