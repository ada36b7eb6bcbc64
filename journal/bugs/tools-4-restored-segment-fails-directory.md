# A segment restored as root failed the whole directory

**Found by** a tester, which is a model.

**How it showed.** Segments that were copied back with `sudo cp` were unreadable for the service user. Every broker failed its directory and advised replacing the disk.

**Cause.** Any error but a missing file failed the directory.

**Fix.** A segment, index, copy or shared file whose permissions deny the read counts as missing, with a warning that names it. It is used once its owner is corrected. An index that cannot be written is replaced.

**Test.** `ScrubTest.filesOfAnotherOwnerAffectOnlyTheirRangeUntilThatIsCorrected`.

**Cost.** None.
