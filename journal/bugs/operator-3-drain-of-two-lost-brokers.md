# A drain did not finish if a partition had two lost brokers

A tester (a model) drained three lost brokers after a forced election. No drain finished, and 14 of 24 partitions refused writes.

**Cause.** A reassignment completed only with all targets in the ISR, including a lost replica that it did not move. Such moves also
counted toward `--max-moves-per-broker`, so the other partitions got no new replica.

**Fix.** From cluster version 3, a reassignment completes once k targets, including all added ones, are complete ISR members. The
commit rule counts only targets from then on, as it does with all of them in the ISR, and `spec/brokers.h` models that. A move that
has copied its data and waits for a fenced broker does not count toward the limit.

**Rejected.** Replacing the other fenced replicas too. A drain would then move the replicas of a broker that is merely restarting.

**Tests.** `CommitRuleTest.completesReassignmentWithoutALostTargetOnceTheOthersHaveDurableCopies` and
`LostReplicaTest.removedLeaderHandsOverAndTheMoveCompletesWithoutALostRetainedReplica`; `LostReplicaIT.movesThatWaitForALostBrokerDoNotDelayTheOthers`.

**Cost.** A move can drop its running source while another replica is down, which leaves two complete copies in service. With fewer than k
available targets, a drain still waits for the grace period or for a drain of the other broker.
