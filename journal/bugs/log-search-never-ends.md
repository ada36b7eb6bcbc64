# A log search never ended although every broker had the whole log

**Found by** a tester, which is a model. The lost entries had replaced two disks, moved replicas to other directories, or completed a move. The partition stayed offline, and neither the log nor `cluster status` said why.

**Cause.** The search counted a replica's log only in the directory that the outdated metadata recorded, and derived the required count from all replicas of a move. It reported no wait while it had too few.

**Fix.** Every log that is not empty counts. During a move, the smaller of the old and new replica counts applies. The controller logs both kinds of wait, and `cluster status` gets the awaited brokers from it.

The required count stays: without it, a search after the loss of k disks would elect an outdated log without an operator.

**Tests.** `MetadataLossIT.logSearchCountsTheLogsOnDisksThatTheLostEntriesAdmitted`, `LogSearchTest.moveInTheSurvivingMetadataRequiresNoFurtherLogs`, `ClusterReportTest.logSearchNamesItsAwaitedBrokersOrTheMissingLogs`.

**Cost.** None.
