# A full directory keeps its unused WAL files

**Found by** a tester (a model), in [another bug](rebalance-under-load-fills-destination.md).

**Cause.** WAL files were only recycled.

**Fix.** A full directory deletes its free files above the normal size, and all but two if it has no log. Each is renamed and emptied first, because the identity that counts them needs space for its own write. Without spare space, the WAL prepares two files ahead.

**Tests.** `DirectoryHealthTest.fullDirectoryWithoutLogsReleasesItsUnusedWalFiles` and `powerLossDuringTheRemovalOfWalFilesKeepsTheId`.

**Cost and limits.** A burst on a nearly full volume may wait for new WAL files.
