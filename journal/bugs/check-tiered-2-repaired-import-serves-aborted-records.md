# A range that a peer supplied after an import served aborted records

A tester (a model) corrupted an object, and forced the election of an empty replica. A returning broker then supplied that range, and a `read_committed` consumer got its aborted records. The bug was in no release.

**Cause.** The [import](../decisions/upload-import.md) derives the aborts from the uploaded batches, so it had none for the range. A backfill derives nothing.

**Fix.** The import records the range as a summary, whose aborts a reader finds by a scan. Refusing the peer's copy was rejected, since it loses the records. No format changes.
A transaction that does not end in the range may have its abort beyond the upload or in a second unreadable range, so a `read_committed` consumer gets `CORRUPT_MESSAGE` at its batches in the range.

**Cost.** A `read_committed` consumer reads that range twice. It also gets the error for a transaction that has committed after the range, and must seek past it, as for a lost range.

**Tests.** `UploadImportTest.rangeThatAPeerSuppliesAfterTheImportKeepsItsAborts` and `transactionWhoseAbortIsInAnotherUnreadRangeIsNotServed`.

**Open.** A transaction that is open at the start of the range stays aborted, even if the range has its commit: `rangeThatAPeerSuppliesAfterTheImportKeepsTheCommitOfAnEarlierTransaction` is expected to fail.
By reading, if the topic is compacted later, compaction treats an undecided transaction as committed.
