# An election prefers discarded records to acknowledged ones

**Found by** a tester (a model), on real processes. An unreleased regression of f321d2da.

**How it shows.** A forced election discards 200 committed records of an absent broker, and two replicas then acknowledge one batch. The absent broker later won, and that batch left the log.
It took two further forced elections, or a lost disk and a log search.

**Cause.** A [fix](log-search-elects-unacknowledged-record.md) let a stored committed offset outrank a higher epoch. A forced election invalidates that offset, and a log stores none for its last batch.

**Fix.** The rule and the answer's committed offset are removed. A narrower rule was not attempted, because the lost metadata may include the forced election.

**Tests.** `RepeatedForcedElectionTest.acknowledgedRecordsWinOverDiscardedOnes` and `LogSearchTest.onlyCopyOfAcknowledgedRecordsWinsOverDiscardedOnes` failed before the fix, with committed offsets in their answers.

**Cost.** The bug that the rule had partly fixed is fully open again.
