# A rebalance ended unbalanced after it redirected moves from a full broker

**Found by** a tester, which is a model. The command completed with the counts 8, 8, 8, 7 and 5.

**Cause.** Since [full brokers are sources](rebalance-ignores-full-broker.md), a redirected replica still counted for its former destination.
The balance moved that entry again, which raised a count without changing an assignment.

**Fix.** The redirection removes the partition from the former destination's list.

**Tests.** `ReassignmentPlannerTest.rebalanceCountsAMoveRedirectedFromAFullBrokerOnce`, of which one case fails without the fix. On real processes, the counts are now 8, 7, 7, 7 and 7.

**Cost.** None.
