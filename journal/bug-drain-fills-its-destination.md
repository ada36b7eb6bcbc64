# A drain that fills its own destination does not end

**Found by** a tester, which is a model. A partition of 180 MB moved to a volume of 256 MiB, and the copy stopped with 59 MiB free.
Two runs reached their timeouts without naming a reason, although another broker had space. Nothing is lost.

**Cause.** Backfill pauses one reserve before the directory is full (`BackfillPlan.isPaused`). The metadata still shows a healthy directory,
so `ReassignmentPlanner.isUnwritable` is false.

**Fix.** A broker's status reports whether each directory has spare space. `SpareSpaceMonitor` polls it, and a drain or rebalance treats the other directories
as full. A broker prefers a directory with spare space for a new replica. Reporting `FULL` to the controller instead would stop the writes for which backfill
leaves that space.

**Tests.** The two drain tests of `MoveRedirectionTest`, and `NewReplicaTest.goesToADirectoryWithSpareSpace`.
`TailJoinTest.backfillCompletesUnlessItsDirectoryIsReportedAsFull` now asserts the new field instead of the health. On real processes, the first drain now redirects the move and completes.

**Cost.** One optional field, and one status request per broker every 2 s during a command. An unfenced broker that does not answer delays the command by 2 s each time.
A nearly full broker no longer receives even empty partitions. A broker of 0.2.0 does not report the field, so a move to it still waits.
