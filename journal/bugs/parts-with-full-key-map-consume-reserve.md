# With a full key map, compaction in parts freed nothing

**Found by** a tester, a model, on a real broker. It was a regression of [compaction in parts](full-directory-keeps-large-and-newest-segments.md).

**Symptom.** The free space of a full directory fell from 30 to 19 MiB, which no longer sufficed to compact another topic.

**Cause.** The pass skipped the parts above its last mapped offset. They kept the end of the file in use, so no truncation followed the earlier parts.

**Fix.** A pass rewrites every part of a segment that it has split. In one run of the tester's case, the broker accepted writes after 3 s.

The tester suspected two more defects. Both repeat in unit tests, and neither was run on real processes:

- A pass that only removes tombstones could not use the reserve unless another log lagged. Now every due pass of a full directory can.
- The remaining prefix of a segment was split only if its estimated size exceeded the limit. A prefix of 9,000 bytes was estimated at 1,727. Now the size of the whole segment decides.

**Tests.** `FullDirectoryCompactionTest`: `compactsLargeSegmentsWithMoreKeysThanTheKeyMap` and `purgesTombstonesOfALogWithoutDirtyRanges`. `LogRangesTest.truncatableBytesCoverAPrefixWhoseBatchesExceedTheMeanSize`.

**Cost.** A part that loses no record is copied, and its padding and index take some of the reserve. With the unit tests' reserve of 64 KiB, two such parts took 12 KiB, and [the third did not fit](copied-parts-exhaust-reserve.md). This was not measured with a real reserve, which is at least 32 MiB.
