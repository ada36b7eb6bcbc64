# A rebalance moved nothing from a full broker

**Found by** a tester, which is a model. With one full broker and a new one, the command completed with the counts 8, 8, 12 and 8. With two full brokers, its moves did not end within 60 s.

**Cause.** The planner took its sources from the possible destinations. It also moved a partition's only writable replica, which stays in the ISR until k targets are healthy.

**Fix.** Full brokers count in the balance as sources. The balance moves a writable replica only if k targets are writable.

**Tests.** In `ReassignmentPlannerTest`: `rebalanceMovesReplicasFromButNotToAFullBroker` and `rebalanceKeepsTheOnlyWritableReplica`.
On real processes, the counts are now 9 each, and 12, 8, 8 and 8 with two full brokers.

**Cost.** A broker that has the only writable replicas stays above the mean until a later rebalance.
