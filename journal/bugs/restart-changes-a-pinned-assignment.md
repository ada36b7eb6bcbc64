# A restart changed a pinned assignment for good

**Found by** a tester, which is a model, with one graceful restart in each case. No record was lost.

| Symptom | Cause | Fix |
|---|---|---|
| An operator's reassignment with a `log_dirs` entry was cancelled | Any `DirectoryTarget` marked a move as the balancer's own | The record no longer makes a pinned partition's move redirectable |
| A replica that changed its directory stayed on the temporary broker | The second reassignment was cancelled to the temporary assignment, by the planner or the operator. It never started if the broker was down when the first one ended | It always starts for a requested directory, and waits like an operator's reassignment. A cancellation leaves it running, because its target is the original assignment |
| Such a replica was redirected into another replica's rack | Brokers had a grace period only during a drain or a rebalance | They always have it for their running moves |

**Cost.** A pinned replica's return also waits for a full or failed directory, until a drain or another reassignment replaces it.

**Tests.** In `RequestedMovesTest`: `reassignmentWithARequestedDirectoryCompletesAfterItsDestinationRestarts`, `relocationDoesNotEndOnTheTemporaryBroker` and `relocationKeepsItsRackThroughARestart`.
