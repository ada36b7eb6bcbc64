# A new topic held first batches as if it had had an election

**Found by** a tester (a model). After any topic's deletion, kafka-python needed 13 s instead of 2.4 s for one record to each of 100 new partitions.

**Cause.** `ForwardingRaces` took a leader epoch above 0 for an election. That is the mistake of [controller-7](bug-controller-7-new-partition-subscription-timeout.md).

**Fix.** It uses the same evidence: the leader found a log without an epoch marker. No cost. `LogStartTracker` keeps its comparison, which can only delay a deletion during a partition's first lease.

**Test.** `NewReplicaTest.firstLeaderHoldsNoFirstBatchWhateverItsEpoch`.
