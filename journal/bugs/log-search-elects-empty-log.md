# A log search elected an empty log over one with records

**Found by** a tester, which is a model, once: after an accepted loss of metadata, 6,000 records went to the quarantine. That run was not repeated, so the
cause below is inferred from the code and reproduced only in unit tests.

**Cause.** The search compared positions, epoch first. Controllers that continue from an old disk can elect an outdated or empty replica. Its epoch marker
then outranks the records of the lost history, although it has taken no write.

**Fix.** A log that continues after the highest log's last record wins instead. Answers to a search carry their last 32 epoch markers, which show that.
The new leader epoch exceeds that of every log.

**Limits.** The highest position still wins if the records diverge, or if it has records and the reported markers do not show
the common one. The other log's further records then go to the quarantine. A [higher log start](log-search-elects-prefix-after-retention.md) needed another fix.

**Tests.** `LogSearchTest.logWithRecordsWinsOverAnEmptyLogWithAHigherEpoch` and `logWinsOverItsPrefixWithAHigherEpoch` fail without the fix.
`longerLogLosesIfItDiverges` and `RetainedLogTest.followerWithAHigherEpochAndNoFurtherRecordsCopiesTheWinner` cover the limits and the brokers.

**Cost.** One optional field in an answer. If nothing was written after it, a search can restore a suffix that was never acknowledged, or that a forced
election discarded.
