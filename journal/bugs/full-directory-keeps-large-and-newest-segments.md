# A directory that a compacted topic had filled could stay full

**Found by** a model, by reading. It repeats on the simulated cluster. Only the case of a larger segment was run on real processes.

**Causes.** A segment is freed only when its whole replacement is written, and a full directory gives that half of its reserve: 16 to 512 MiB, against a default `segment.bytes` of 1 GiB. Also, a log's newest segment was not compacted before it ended, and a full directory receives no write that ends it.

**Fix.** The segments of a compacted log, written or merged, end at a quarter of the reserve. A full directory compacts the newest segment too.

A larger segment can come from before the topic was compacted, from an earlier release or from a peer with a larger volume. If its output does not fit, the pass replaces it in parts, last first. Each durable replacement
truncates the old file, which needs no new format, because no read passes the end of its extent. On a real broker with a 900 MiB ext4 volume and a segment of 145 MiB, the free space rose from 29 to 127 MiB, and stayed at 29 MiB without this. Each was run once.

**Failed attempts.** With small reads, the padding of each append made a part larger than its input, so a pass now combines small outputs. It then outran the queued deletions of its inputs, so a write into the reserve now completes those first.
Raising the reserve by the segment's size was rejected, because an upgrade could then make a directory full.

**Still open.** Truncation frees no batch in a shared file, and such parts would only use up the reserve. `FullDirectoryCompactionTest.compactsLargeSegmentsWhoseBatchesAreInSharedFiles` is expected to fail.

**Tests.** `FullDirectoryCompactionTest`: `compactsTheNewestSegment`, `compactsALogWhoseSegmentBytesExceedsTheReserve`, `mergesNoSegmentsBeyondWhatTheReserveCanRewrite`, `compactsLargeSegmentsFromBeforeTheTopicWasCompacted` and `keepsTheLastValuesOfLargeSegmentsAcrossCrashesBetweenTheirParts`.
`LogRangesTest.replacedSuffixIsTruncatedOnlyOnceItsReplacementIsDurable` and `DirectoryInspectionTest.segmentWithATruncatedSuffixIsIntact` cover the truncation.

**Cost.** A compacted topic has segments of at most 8 to 256 MiB, by the size of the volume. So it has more files, and its records are compacted sooner. A segment that is replaced in parts is read once more.
