# A full directory kept its emptied segments of one block

**How it showed.** A change of replication timing made `FullDirectoryCompactionTest.freesAFullFollowerWithAMinimumLagWhileWritesContinue` fail with a lag of 70 s.
The directory was healthy for 400 ms, backfill filled it again, and it was still full 790 s later, with 44 segments that held 45 KB.

**Cause.** In a full directory, a pass commits each range by itself, so that its output fits into the reserve. An emptied segment still takes a block, so a segment of one block frees nothing.
The test had passed only if the directory happened to be healthy while the pass had ranges left to merge.

**Fix.** A pass also merges in a full directory while its output is below one block and the next range has at most one.
