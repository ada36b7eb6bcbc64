# A denied truncation exhausts the reserve of a full directory

**Found by** the author of [an earlier fix](parts-with-full-key-map-consume-reserve.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** The first of two large segments is read-only, as after a restore with another owner. With a reserve of 64 KiB, the free space falls from 56 to 32 KiB, and the directory stays full.
Replicas with writable files recover. The result depends on the sizes of the parts: it repeated with 2 and 4 values per key, but not with 3 or 5. A real reserve was not tested.

**Cause.** `SegmentWriter.truncateFile` only logged an `AccessDeniedException`, so the pass continued with parts that freed nothing.

**Fix.** A full directory refuses to write a part unless it can open the segment's file for writing. The pass skips that segment and continues with the next.

**Test.** `FullDirectoryCompactionTest.compactsTheSegmentAfterOneWhoseTruncationIsDenied` fails without the fix.

**Cost.** One more open per append of a part. The skipped segment is compacted once its whole output fits.
