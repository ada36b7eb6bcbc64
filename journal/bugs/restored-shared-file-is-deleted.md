# A restored shared file is deleted with the only good copy

**Found by** a tester (a model). A lost batch was restored after its segment had been copied. It was served, and lost again when garbage collection reached the file. A corrupt copy file also stayed unnoticed while the shared file existed.

**Cause.** Reads accepted either file, but only the copy was kept.

**Fix.** Reads try the copy first. If only the shared file has a batch, it is retained, and the copy is written again.

**Tests.** `IncompleteCopyTest.fileThatIsRestoredAfterTheCopyIsCopiedAgain` and `corruptCopyIsWrittenAgainFromItsSharedFile`.

**Cost and limits.** One failed open and one existence check per cold read of a segment without a copy. A copy that rots after its last scrub is not read again before its shared files are deleted.
