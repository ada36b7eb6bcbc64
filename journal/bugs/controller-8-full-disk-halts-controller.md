# The active controller halted when its disk filled

A tester (a model) filled the leader's disk under load. In 5 of 17 fills the process exited.

**Cause.** Ratis closes its log after a failed write, and its other threads then throw. The process-wide handler took that for a violated invariant.

**Fix.** Ratis's threads are in a group that reports to the member's `FailureReporter`, which ignores failures of a member that is stopping.

With only that, the tester's script met a hang in its 17th fill: Ratis's updater thread failed on the closed log while the supervisor waited for it, and spun (RATIS-2731). `RatisShutdown` now lets the updater finish or fail first, and ends the process if closing takes 30 s.

A later run exited by that timeout in its 15th fill, which hit the start of a new segment; 184 further fills did not. A new segment wakes Ratis's cache eviction, which needs the log's lock, while the
close after the failed write holds that lock and joins the eviction thread (RATIS-2719). No thread dump of that run exists, so this cause is inferred; `RatisSettingsTest` shows the deadlock with the former settings.
The cache now has no limit of its own, so nothing is evicted.

**Tests.** `QuorumWriteFailureTest.exceptionOnRatisThreadEndsNoProcessWhileMemberLeavesWithFullDisk` and `rejoinsAfterDiskFilledWhileCommittedEntriesWereNotApplied`.

**Cost.** A controller caches its whole log since the last snapshot, about 16 MiB, instead of two closed segments of 4 MiB.
