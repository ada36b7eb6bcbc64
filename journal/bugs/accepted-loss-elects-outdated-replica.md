# After an accepted loss of metadata, an outdated replica won the election

**Found by** a tester, which is a model. The lost entries had drained one replica and replaced another's disk. 100 of 300 acknowledged records vanished.

**Cause.** The election trusted the directory IDs of the backup. The drained broker's new, empty log counted as intact, and the complete log on the replaced disk could not win.

**Fix.** In a [log search](accepted-loss-ignores-retained-logs.md), an empty log is not intact, and the highest log wins from any directory. The cost is that of the search.

**Tests.** `LogSearchTest.highestLogWinsFromAnyDirectoryAndGetsAHigherEpoch` and `deletedLogsWaitForABrokerWhoseRegistrationWasLost`.
