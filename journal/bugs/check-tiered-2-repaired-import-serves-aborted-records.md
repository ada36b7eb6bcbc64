# A range that a peer supplied after an import served aborted records

A tester (a model) corrupted an object, and forced the election of an empty replica. A returning broker then supplied that range, and a `read_committed` consumer got its aborted records. The bug was in no release.

**Cause.** The [import](../decisions/upload-import.md) derives the aborts from the uploaded batches, so it had none for the range. A backfill derives nothing.

**Fix.** The import records the range as a summary, whose aborts a reader finds by a scan. Refusing the peer's copy was rejected, since it loses the records. No format changes.

**Cost.** A `read_committed` consumer reads that range twice.

**Test.** `UploadImportTest.rangeThatAPeerSuppliesAfterTheImportKeepsItsAborts`.

**Open.** A transaction that is open at the start of the range stays aborted, even if the range has its commit: `rangeThatAPeerSuppliesAfterTheImportKeepsTheCommitOfAnEarlierTransaction` is expected to fail.
By reading, one whose records all lie in the range counts as committed if its abort is beyond the upload or in a second, separate unreadable range.
