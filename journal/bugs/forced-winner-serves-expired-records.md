# The winner of a forced election serves records that were reported as expired

**Open.** It was a known limit without a test, and a model wrote one.

**Cause.** Only logs store an expiry, and the winner has missed it. A returning follower reports its log start, unless that is above the divergence.
[The decision](../decisions/deleted-prefixes.md#fixes-that-were-designed-and-not-built) has two designs and their obstacles.

**Test.** `DiscardedLogStartTest.forcedWinnerServesNoRecordThatWasReportedAsExpired` is expected to fail.
