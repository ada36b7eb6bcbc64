# A move to a broker that had died never ended

A tester (a model) killed a destination during a drain. Its partitions kept two copies after five grace periods, and a new drain planned nothing.

**Cause.** A target that was never admitted got no substitute, and the planner treated every move in progress as complete.

**Fix.** From cluster version 3, every target gets substitutes. A later reassignment keeps a slot while any of its members was admitted.
Without a spare broker, the source keeps the replica after the grace period. `broker drain` and `cluster rebalance` plan again when a
destination is fenced, and redirect the moves to it.

**Tests.** In `LostReplicaTest`: `replacesADestinationThatWasLostBeforeItsAdmission`, `cancellationKeepsTheAdmittedSubstituteOfAnUnadmittedDestination`,
`keepsTheSourceIfALostDestinationHasNoSubstitute` and `drainPlansAnotherDestinationForAFencedOne`. The simulator's scenario `PERMANENT_LOSS`.

**Cost.** A destination that restarts during one of these commands loses the progress of its moves.
