# A forced election prefers a prefix to the winner of a log search

**Found by** a tester (a model), after an accepted loss of metadata.

**How it shows.** The winner was killed before it wrote its epoch marker, and 9 of 80 partitions stayed offline. A forced election then chose the shorter log, and 200 acknowledged records left the log.
It does the same while a search waits for a stalled disk to [apply a deletion](log-search-elects-prefix-after-retention.md). `cluster status` then wrongly reports too few logs.

**Cause.** Only a running search prefers [a log that extends the highest one](log-search-elects-empty-log.md), and only after that deletion.

**Fix.** `LogSelection` compares the logs for a search, a forced election and the election that follows one. Outside a search, it replaces only a log that is not intact and
[precedes the search](forced-election-reverts-deletion.md), and such a log now reports its markers. A restarted winner thus leads again without an operator, once all replicas have answered.
A pending deletion delays a search, but no longer changes the winner. Its broker is awaited, and `cluster status` suggests no forced election for a running broker.

**Tests.** These fail without the fix: `LogSearchTest.forcedElectionAfterARestartOfTheSearchWinnerDoesNotElectItsPrefix`, `forcedElectionWithoutTheSearchWinnerDoesNotElectItsPrefix`,
`restartedSearchWinnerLeadsAgainAlthoughItsPrefixHasAHigherEpoch`, `forcedElectionDuringADeletionDoesNotElectThePrefix`, `brokerWithAPendingDeletionIsAwaited`,
`RetainedLogTest.replyHasMarkersUntilTheLogFollowsTheSearchWinner` and `ClusterReportTest.logSearchThatWaitsForARunningBrokerSuggestsNoForcedElection`.
Both reproductions and the run with 80 partitions passed on real processes, once each. The model's `IS_NOT_HIGHER` allows the new election.

**Cost.** An election that is forced before the winner has applied the deletion reverts it, like any forced election. The awaited brokers are one list for all searches,
so a partition with too few logs shows that reason only after the pending deletions of others.
