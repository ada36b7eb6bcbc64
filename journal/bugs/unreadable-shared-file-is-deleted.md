# Garbage collection deletes a shared file that it may not read

**Found by** a tester (a model). Three shared files had another owner. After a topic was deleted they were gone within 5 s, and a read of another topic ended with `CORRUPT_MESSAGE`.

**Cause.** A copy skipped each batch that it could not read, and its publication released all shared files of the segment. An unreadable segment file had the same effect.

**Fix.** A copy that lacks batches first creates a durable marker that retains their files. See [the decision](../decisions/incomplete-copies.md).

**Tests.** `IncompleteCopyTest` and `SegmentSorterTest.sortKeepsASharedFileThatItMayNotRead`. `RepairedVersion1Test.copierSkipsASegmentWithAForeignHeader` had waited for the faulty deletion, and now asserts that the file stays.

**Cost and limits.** A lost range retains the files from the first to the last missing batch of its segment, at most 1/32 of the volume.
