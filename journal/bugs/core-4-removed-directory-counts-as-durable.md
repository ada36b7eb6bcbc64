# A deleted data directory counted as a durable copy

**Found by** a tester, which is a model.

**How it showed.** After the directory of a running broker was removed, it stayed healthy, and writes were acknowledged with one copy on disk.

**Cause.** The broker kept writing to its unlinked WAL file. The free space check took the two zeros of a failed `statvfs` for a file system without a size.

**Fix.** The space check reports the error. The same 100 ms tick checks that the current WAL file exists, which also covers an emptied directory.

**Test.** `DirectoryHealthTest.deletionOfTheOpenWalFileFailsTheDirectory`, `LocalFileSystemTest.missingDirectoryHasNoUsableSpace`.

**Cost.** One `stat` per tick. Writes can still be acknowledged until that tick, as the one lost disk.
