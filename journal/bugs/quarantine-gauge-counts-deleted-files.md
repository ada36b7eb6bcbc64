# The quarantine's gauge counted deleted files

**Found by** a tester, which is a model. `runflat_directory_quarantined_files` stayed at 1 after the file was deleted, so its alert fired until a restart.

**Cause.** The count fell only when the broker itself released a file, which it never does after a forced election.

**Fix.** Each maintenance tick checks the known files in turn, up to the next one that exists.

**Test.** `QuarantineTest.fileCountExcludesFilesThatAnOperatorDeleted`.

**Cost.** Up to two `stat` calls per tick while the quarantine has files, and one per deleted file.
