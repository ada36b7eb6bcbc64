# `log dump` exited with 0 after incomplete output

**Found by** a tester, which is a model.

**How it showed.** It printed 3,684 of 8,000 records to a full volume and exited with 0. It also listed a log whose segments were all missing as intact.

**Cause.** Every error of standard output was taken for a closed pipe, and the listing never looked at the files.

**Fix.** Every operator command exits with 1 after an output error. The listing reports missing and short segments and lost ranges with 3. `--records` omits deleted records in the first batch.

**Test.** `DiskOperationsIT.logCommandsFindALostWalFileAndChangeNothing`, `DirectoryInspectionTest.findsAMissingSegmentWithoutReadingBatches`.

**Cost.** `log dump | head` now ends with an error message.
