# A directory that a compacted topic had filled could stay full

**Found by** a model, by reading. It repeats on the simulated cluster, and was not run on real processes.

**Causes.** A segment is freed only when its whole replacement is written, and a full directory gives that half of its reserve: 16 to 512 MiB, against a default `segment.bytes` of 1 GiB. Also, a log's newest segment was not compacted before it ended, and a full directory receives no write that ends it.

**Fix.** The segments of a compacted log, written or merged, end at a quarter of the reserve. A full directory compacts the newest segment too.

**Still open.** A larger segment can come from before the topic was compacted, from an earlier release or from a peer with a larger volume. Replacing it in parts frees nothing before the last part. Replacing the parts from the end and truncating the file after each would, but is untried: it needs a WAL entry that shortens a segment. Raising the reserve by its size was rejected, because an upgrade could then make a directory full. `FullDirectoryCompactionTest.compactsLargeSegmentsFromBeforeTheTopicWasCompacted` is expected to fail.

**Tests.** `FullDirectoryCompactionTest`: `compactsTheNewestSegment`, `compactsALogWhoseSegmentBytesExceedsTheReserve` and `mergesNoSegmentsBeyondWhatTheReserveCanRewrite`.

**Cost.** A compacted topic has segments of at most 8 to 256 MiB, by the size of the volume. So it has more files, and its records are compacted sooner.
