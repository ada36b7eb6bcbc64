# A second forced election prefers an uncommitted suffix and reverts a deletion

**Found by** a tester (a model), on real processes. An unreleased regression of f321d2da.

**How it shows.** A leader crashes with one uncommitted record, and the others acknowledge a deletion of 50 records. A second forced election chose the old leader, which served all 51.

**Cause.** The [prefix rule](forced-election-elects-prefix.md) applied to every log that had missed a forced election. Within one metadata history, the suffix of a lower epoch is uncommitted or discarded.

**Fix.** Outside a search, the rule requires an accepted loss of metadata, and a log whose epoch precedes the epochs that the search skipped.

**Tests.** `RepeatedForcedElectionTest.acknowledgedDeletionWinsOverAnUncommittedSuffix` and `LogSearchTest.forcedElectionChoosesTheHighestOfTheLogsThatFollowedTheSearchWinner` fail without the fix.

**Cost.** None; no format changed.
