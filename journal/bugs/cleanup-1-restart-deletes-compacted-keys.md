# One restart deleted the latest values of a `compact,delete` topic

A tester (a model) restarted the preferred leader, and 0 of 500 keys remained.

**Cause.** Replay restores both the compacted extents and the original batches of the same offsets, and the size added them.

**Fix.** `LogState.measureUnflushedBytes` counts the tail only between the extents. Retention, DescribeLogDirs and the size of a skip use it.

**Tests.** `RetentionSizeTest.replayedBatchesThatCompactionRemovedDoNotCount`.

**Cost.** None known.
