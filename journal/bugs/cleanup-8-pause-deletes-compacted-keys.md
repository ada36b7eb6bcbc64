# A pause deleted the latest values of a `compact,delete` topic

A tester (a model) paused the preferred leader while the others compacted, and 0 of 500 keys remained.

**Cause.** The resumed broker held its old ranges and their backfilled successors, and deleted by that sum before its next pass.

**Fix.** An extent does not count if a later one is compacted further. In a compacted log only clean extents count, or those within `min.compaction.lag.ms` if they are more.
A log above the limit starts a pass once a quarter of the limit is uncompacted. A pass for each closed segment was rejected: it would rewrite 100 GB for each 1 GiB.

**Tests.** `RetentionSizeTest.rangesThatAPeerHasCompactedFurtherDoNotCount` and `uncompactedBatchesCountOnlyWithinTheMinimumLag`, and
`RetentionTest.retentionBytesLimitsACompactedTopicWhateverItsDirtyRatio`.

**Cost.** Such a log exceeds `retention.bytes` by a quarter and two segments, or by as much again with a minimum lag. It may be compacted more often than its dirty ratio asks.
