# `min.compaction.lag.ms` made `retention.bytes` count a whole segment

**Found by** a tester (a model), without any fault. A `compact,delete` topic with `retention.bytes` of 3 MiB, segments of 8 MiB and a lag of 500 ms lost all 100 keys
of its first segment. Its compacted size was 22 KB, and at most 0.3 MB were written within the lag.

**Cause.** `LogRetention` counted an extent as within the lag if its last record was, and counted all unflushed bytes. The active segment of a written log always passed.

**Fix.** `LagWindow` samples the log end, and only extents and unflushed batches above the oldest sample within the lag count. Until the samples cover the lag, as after a
restart, the write time of the preceding extent is the bound. That time is taken at the flush, so the bound can then include up to 2 MiB of older records.

**Second find.** Another tester (a model) paused a follower, which then appended 40 s of records at once, led, and deleted the same keys. Only records of the leader's own epoch count now.
`batchesOfAnEarlierLeaderDoNotCountAsWithinTheMinimumLag` fails without that.

**Cost.** The segment in which the lag begins does not count, and each election restarts the count. Such a log can be larger by one segment, and by the limit for each election within the lag.

**Test.** `RetentionSizeTest.olderBatchesOfTheActiveSegmentDoNotCountAsWithinTheMinimumLag` fails without the fix. The tester's script keeps 100 of 100 keys.
