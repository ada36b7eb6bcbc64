# `MAX_TIMESTAMP` found no record after a restart

A tester (a model) restarted the leader of a compacted partition, and ListOffsets answered offset -1.

**Cause.** The maximum came from replayed batches that compaction had removed. A deletion during the disk read of a lookup had the same effect.

**Fix.** The tail counts only between the extents. A lookup that finds nothing starts again if a removal happened meanwhile.

**Tests.** `RetentionSizeTest.maxTimestampIgnoresReplayedBatchesThatCompactionRemoved` and `maxTimestampLookupRestartsIfTheMaximumIsDeleted`.

**Cost.** None known.
