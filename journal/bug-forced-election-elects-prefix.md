# A forced election prefers a prefix to the winner of a log search

**Open. Found by** a tester (a model), after an accepted loss of metadata.

**How it shows.** The winner was killed before it wrote its epoch marker, and 9 of 80 partitions stayed offline. A forced election then chose the shorter log, and 200 acknowledged records left the log.
It does the same while a search waits for a stalled disk to [apply a deletion](bug-log-search-elects-prefix-after-retention.md). `cluster status` then wrongly reports too few logs.

**Cause.** Only a running search prefers [a log that extends the highest one](bug-log-search-elects-empty-log.md), and only after that deletion.

**Not attempted.** A forced election could compare the markers too. The status needs a reason for the pending deletion.

**Test.** `LogSearchTest.forcedElectionAfterARestartOfTheSearchWinnerDoesNotElectItsPrefix`, expected to fail.
