# One unreadable index block fails the directory

**Found by** a tester (a model). With a pending sector in an index on ext4, the directory failed within a second of each start.

**Cause.** The kernel reads a page before a partial write, so the write of a slot returned EIO. The simulated file system read nothing.

**Fix.** After a failed write, an index with an unreadable block is deleted and rebuilt. Any other write error still fails the directory. The simulated file system now has pending sectors.

**Tests.** `UnreadableBlockTest.indexWithAPendingSectorIsReplaced` and `flushToAnIndexWithAPendingSectorSucceeds`.

**Cost and limits.** Lookups in that segment are slower until the scrub has rebuilt the index. The block counts toward the limit of 64.
