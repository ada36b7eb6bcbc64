# A new topic holds first batches as if it had had an election (open)

**Found by** a tester (a model). After any topic's deletion, kafka-python needed 13 s instead of 2.4 s for one record to each of 100 new partitions.

**Cause.** `ForwardingRaces` takes a leader epoch above 0 for an election. That is the mistake of [controller-7](bug-controller-7-new-partition-subscription-timeout.md).

**Failed attempt.** A leader that found a log without an epoch marker held nothing. A tester (a model) then showed reordering in 11 of 20 recreations of a topic, because the deleted
topic's leader forwards batches to the new one. That is worse than the delay, so it was reverted. A fix needs metadata that says whether the name had a recent predecessor.

**Tests.** `NewReplicaTest.topicWithoutAPredecessorHoldsNoFirstBatch` is expected to fail. `recreatedTopicHoldsAFirstBatch` rules out that attempt.
