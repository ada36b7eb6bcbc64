# A drain stopped when a destination's disk failed

**Found by** a tester, which is a model. The moves to that broker never ended, and used up their leader's `--max-moves-per-broker`. A repeated drain waited too.

**Cause.** `MoveExecutor` and `ReassignmentPlanner` only tested whether a destination was fenced. A broker with failed or full directories is not.

**Fix.** Both use `ReassignmentPlanner.isUnwritable`, which evaluates the replica's directory. The progress line names every unhealthy condition.

**Rejected.** Redirecting started moves from a degraded destination. The copying can cause that condition, and each redirection loses its progress.

**Tests.** `ReassignmentPlannerTest.drainRedirectsAStartedMoveOnlyIfItsDestinationIsUnwritable` and `MoveExecutorTest.failedOrFullDestinationDoesNotCountAgainstTheMoveLimit`.
On real processes, the first drain now completes with a failed disk and with a full one.

**Cost.** A destination that is briefly full loses the progress of its moves.
