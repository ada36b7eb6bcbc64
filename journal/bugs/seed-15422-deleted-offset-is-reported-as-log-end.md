# A Fetch reported a deleted offset as the end of the log

**Found by** simulator seed 15422: a consumer at offset 9 got high watermark 9 after offset 14 was committed. Seed 39546 is the same.

**Cause.** A Fetch at the end waited for the confirmation of the leadership. Meanwhile more records committed, and a deletion raised the log start above the fetch offset.
`ResultVerifier` then withdrew a result's records, but kept the unconfirmed high watermark of a result without any. `kcat -e` would have stopped early.

**Fix.** That branch also withdraws a high watermark that the result has reached. The next Fetch gets `OFFSET_OUT_OF_RANGE`. The other branches already confirm or withdraw it.

**Cost.** None.

**Test.** `FetchTest.reportsNoLogEndBelowADeletionThatPrecedesTheConfirmation` and its twin for a follower fail without the fix. On real processes, a tester (a model) saw 10 outdated ends before it, and none of 197,663 after it. The test's first draft let time pass between the commit and the deletion, and passed without it.
