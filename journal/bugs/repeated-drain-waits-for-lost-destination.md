# A repeated drain waited for a lost destination

**Found by** a tester, which is a model, after [the fix](restart-changes-move-plan.md) for restarts. The only destination in the source's rack was lost. The repeated drain never ended, and started no other move.

**Cause.** The planner redirected no started move if that added a rack conflict, even if the destination was down when the command began.
The moves to it also counted against their leader's `--max-moves-per-broker`, although they copied nothing.

**Fix.** Only an expected destination keeps its moves. A fenced destination does not count as a receiver.

**Tests.** `ReassignmentPlannerTest.startedMoveWaitsForAFencedDestinationOnlyIfItIsExpected` and `MoveExecutorTest`. On real processes, the repeated drain now completes.

**Cost.** When a fenced destination returns, its moves resume beside those that started meanwhile, so a leader can exceed the limit until they end.
