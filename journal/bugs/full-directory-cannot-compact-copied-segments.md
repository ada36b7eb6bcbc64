# A full directory cannot compact large segments with references

**Found by** a review of the known issues (by a model).

**Cause.** Compaction in parts frees space by truncation, which excluded every segment with references.

**Fix.** A segment that has a copy file is truncated together with that file.

**Tests.** `FullDirectoryCompactionTest.compactsLargeSegmentsWhoseBatchesAreInCopyFiles`.

**Cost and limits.** If other files have taken the copy reserve, the segment cannot be copied first. `compactsLargeSegmentsWhoseBatchesAreInSharedFiles` shows that, and is expected to fail.
