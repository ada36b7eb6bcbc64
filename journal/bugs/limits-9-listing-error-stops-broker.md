# A listing error in one directory stopped the broker

**Found by** a tester, which is a model.

**How it showed.** With `EIO` from `getdents64` in one of two data directories, every start exited with 1.

**Cause.** `Files.list` reports an error during iteration as an `UncheckedIOException`, and only an `IOException` takes a directory offline.

**Fix.** `LocalFileSystem.listDirectory` throws the cause.

**Test.** `LocalFileSystemTest.errorDuringAListingIsAnIoException`.

**Cost.** None.
