# A drain that fills its own destination does not end

**Fixed** by [moves in the controller](../decisions/balancing.md); the rest is the earlier state. **Found by** a tester, which is a model. A partition of 180 MB moved to a volume of 256 MiB, and the copy stopped with 59 MiB free.
Two runs reached their timeouts without naming a reason, although another broker had space. Nothing is lost.

**Cause.** Backfill pauses one reserve before the directory is full (`BackfillPlan.isPaused`). The metadata still shows a healthy directory,
so `ReassignmentPlanner.isUnwritable` is false.

**Failed attempt** (`c0ea5d4b`, reverted). The commands polled the brokers and treated such a directory as full. That completed this drain, but a tester (a model) showed:

- A repeated rebalance started and canceled moves without end, because the command still treated a freed directory as full while its broker selected it.
- A drain of tiny partitions skipped a nearly full broker, and so put two replicas into one rack.
- Former destinations kept their partial copies, which blocked a drain whose data would have fit.

**Fix.** A broker's status reports whether each directory has spare space, and a broker prefers such a directory for a new replica. The plan ignores
that field, so small partitions keep their racks. `PausedCopies` redirects only a started move whose replica is incomplete in such a directory: at most
once per run and broker, without a new plan, and without a further rack conflict. Otherwise the progress line names the broker.

Equal thresholds were rejected by reading the code. A move would then fill its destination, whose other partitions would stop taking writes.

**Tests.** `PausedCopiesTest` and `NewReplicaTest.goesToADirectoryWithSpareSpace`. `TailJoinTest.backfillCompletesUnlessItsDirectoryIsReportedAsFull`
is still expected to fail: the metadata does not show the pause, so only a running drain or rebalance redirects a copy.
The fix had weakened that test to assert what its set-up waited for; its former form is restored. On real processes, the first drain completes, and so do the three scenarios above.

**Cost.** One optional field, and one status request per broker every 2 s while a move is incomplete. An unfenced broker that does not answer delays the command
by 2 s each time. A rebalance can complete with uneven counts. A move to a broker of 0.2.0 still waits without a reason.

**Two brokers with paused copies.** In one run by a tester (a model), two brokers each had a paused copy in a small directory and an empty large one. Each excluded the other from redirections, so the drain moved nothing. This is not fixed.
