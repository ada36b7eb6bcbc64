# A restart of a destination spoiled a drain or a rebalance

Reported by models. After a restart of a drain's destination, partitions had two replicas in one rack. After a restart of a rebalance's destination, the command dropped its moves, and reported the original plan as complete.

**Cause.** `MoveExecutor` plans again when a destination is fenced, and the planner ignored fenced brokers. The report was printed from the first plan.

**Fix.** The planner counts the brokers that were available when the command began. A drain prefers an available one unless that adds a rack conflict. Moves to a fenced broker wait, and the progress line names it.
The report lists each partition's net change.

**Tests.** `LostReplicaIT`: `drainWaitsForTheOnlyDestinationInItsRack`, `rebalanceContinuesAfterARestartOfTheNewBroker` and `drainReportsTheDestinationsThatReplacedALostOne`.

**Cost.** If such a destination never returns, the command waits until it is repeated, its timeout ends, or that broker is drained.
