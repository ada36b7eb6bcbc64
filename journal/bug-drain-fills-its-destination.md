# A drain that fills its own destination does not end

**Open. Found by** a tester, which is a model. A partition of 180 MB moved to a volume of 256 MiB, and the copy stopped with 59 MiB free.
Two runs reached their timeouts without naming a reason, although another broker had space. Nothing is lost.

**Cause.** Backfill pauses one reserve before the directory is full (`BackfillPlan.isPaused`). The metadata still shows a healthy directory,
so `ReassignmentPlanner.isUnwritable` is false.

**Failed attempt** (`c0ea5d4b`, reverted). The commands polled the brokers and treated such a directory as full. That completed this drain, but a tester (a model) showed:

- A repeated rebalance started and canceled moves without end, because the command still treated a freed directory as full while its broker selected it.
- A drain of tiny partitions skipped a nearly full broker, and so put two replicas into one rack.
- Former destinations kept their partial copies, which blocked a drain whose data would have fit.

**Needed.** The pause must reach the planner, through the metadata or the brokers' status. Reporting the directory as full instead would stop the writes
for which backfill leaves that space.

**Test.** `TailJoinTest.backfillCompletesUnlessItsDirectoryIsReportedAsFull`, expected to fail. A fix that adds another signal must assert that one.
