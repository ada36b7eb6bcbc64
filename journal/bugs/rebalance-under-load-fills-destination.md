# A rebalance under load fills its destination and hangs

**Found by** a tester (a model). Live records filled the directory of paused copies, and the rebalance waited until its timeout. Nothing is lost.

**Cause.** A full destination made the plan outdated, which disabled redirections, and each new plan kept the moves to it.

**Fix.** Redirections continue while the plan is outdated. A new plan omits the optional moves to a full broker from which a copy was redirected.
Its started moves are redirected even if their replicas have not joined the ISR. Without that, one move remained in one of two runs on real processes.

**Failed attempt.** The first change alone: the directory stayed full, with 28 MiB free, for the 25 s observed after its last move was cancelled, so the pending moves waited.
In another run, only WAL files remained, and the directory was still full after 60 s. That is not fixed: `DirectoryHealthTest.fullDirectoryWithoutLogsReleasesItsUnusedWalFiles` is expected to fail.

**Tests.** `PausedCopiesTest.rebalanceCancelsAMoveThatHasFilledItsDestination`, `rebalanceCancelsAMoveWhoseReplicaNeverJoinedTheIsr` and `rebalanceCompletesIfTheFormerDestinationStaysFull`.

**Cost and limits.** The counts can stay uneven. Paused copies still receive live records, so the directory can still become full.
