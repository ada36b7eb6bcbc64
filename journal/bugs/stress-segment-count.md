# The `delete-segments` load waited for segments that brokers need not write

**Found by** CI, on `99aee9c3`. `StressIT` failed once in seven runs with "The brokers did not write 1050 segments". The directories had 1,049: one segment held offsets 2 and 3.

**Cause.** The load's set-up was wrong. It sent all batches at once to a topic with `segment.bytes=1024`, and expected one segment for each.
Since [`ca485e8e`](limits-10-small-segments-degrade-all-disks.md), a segment may hold a sixteenth of its log's unflushed bytes, as [Storage](../../docs/internals/storage.md#retention) states.
Two equal batches therefore share a segment once 32 are unflushed. The test sends 35 per partition, so up to 33 were unflushed at offset 2.
At the default scale, with 700 per partition, `runflat bench stress delete-segments` failed in its only run, with 5,829 segment files instead of 21,000.

**Fix.** The set-up sends 16 batches per partition, and waits for their segments before it sends more. A sixteenth of that backlog is one batch, whatever the timing.
The number of segments, their size and the timeout are the same. It now counts only the files of its own topic; those of other topics could hide a shortfall.

**Tests.** `StressIT` and one run at the default scale pass. `RetentionSizeTest.tinySegmentsGrowWithTheBacklog` covers the broker's rule.

**Cost.** None for brokers, which are unchanged.
