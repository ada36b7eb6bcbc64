# Copied parts exhaust the reserve of a full directory

**Found by** the author of [an earlier fix](parts-with-full-key-map-consume-reserve.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A compacted segment has 700 expired tombstones, followed by 300 live records. With a reserve of 64 KiB, the free space falls from 56 to 44 KiB, and the directory stays full.
It also stayed full with 2,000 or 4,000 live records before the tombstones. Segments that were never compacted were freed despite a live suffix of 3,000 records. A real reserve, which is at least 32 MiB, was not tested.

**Cause.** Each part has its own padding and index file. The first two parts took 28 KiB, and their truncations freed 16 KiB. The third did not fit.

**Open.** No fix was attempted. Two were rejected by reasoning: without index files, reads scan whole parts until the scrub rebuilds them, and smaller parts have more overhead.
Punching holes into the old file would avoid the copies, but `FileSystem` has no such operation.

**Test.** `FullDirectoryCompactionTest.purgesTombstonesBeforeALiveSuffixOfSeveralParts` is expected to fail.
