# The documented restore does nothing for large batches

**Found by** a tester (a model). Restoring all of `segments/` left a range lost, and nothing named the shared file that held it.

**Cause.** The page predates shared files, and the warnings named only offsets.

**Fix.** The warnings name the segment, the shared file and the copy file. The page says to restore those files.

**Tests.** `IncompleteCopyTest.fileThatIsRestoredAfterTheCopyIsCopiedAgain` covers the restore. No test checks the text of the warnings.

**Cost and limits.** None.
