# A new topic held first batches as if it had had an election

**Found by** a tester (a model). After any topic's deletion, kafka-python needed 13 s instead of 2.4 s for one record to each of 100 new partitions.

**Cause.** `ForwardingRaces` took a leader epoch above 0 for an election. That is the mistake of [controller-7](controller-7-new-partition-subscription-timeout.md).

**Failed attempt.** A leader that found a log without an epoch marker held nothing. A tester (a model) then showed reordering in 11 of 20 recreations of a topic, because the deleted
topic's leader forwards batches to the new one. That is worse than the delay, so it was reverted.

**Fix.** The metadata keeps the last 10,000 deleted names, and `TopicCreation` has a topic's first leader epoch and whether its name was among them. The first leader of a topic without a predecessor holds nothing.
The same 100 sends took 0.9 s, and 0 of 20 recreations reordered records.

**Cost.** Two new fields in cluster version 3, and up to 4 MB of heap per node (estimated). A name that was evicted, or deleted below version 3, counts as new, so its first batches are not held.

**Tests.** `NewReplicaTest.topicWithoutAPredecessorHoldsNoFirstBatch` fails without the fix. `recreatedTopicHoldsAFirstBatch` rules out the failed attempt. `TopicRecreationTest.recordsAPredecessorOnlyForTheNameOfADeletedTopic` covers the controller.
