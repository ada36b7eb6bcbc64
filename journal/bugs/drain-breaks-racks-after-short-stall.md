# A short disk stall before a drain put two replicas into one rack

**Found by** a tester, which is a model. The only other broker of the source's rack stalled for 4 s before the drain. All 12 partitions got a rack conflict.

**Cause.** The [expected destinations](restart-changes-move-plan.md) were the brokers that were healthy when the command began.

**Fix.** They include degraded and demoted brokers. A move starts only once its destination is healthy, so that it does not use up
`--max-moves-per-broker`. A drain still prefers a healthy broker if that adds no rack conflict.

**Tests.** `ReassignmentPlannerTest.drainKeepsTheRackOfADegradedDestination`. On real processes, all 12 replicas now stay in their rack.

**Cost.** A command that needs such a broker waits until it recovers or is drained. The progress line names it.
