# A short-lived topic blocked librdkafka members for 5 minutes

**Found by** a tester (a model), who deleted a topic about 1 s after its creation. Members with a matching pattern then gained no other partition.

**Cause.** The member got the deleted topic from an outdated target. librdkafka cannot resolve its ID and reports nothing, so the revocation never ended.

**Fix.** A target is [checked against the present topics](members-1-pattern-member-reads-other-topic.md). That leaves a deletion just after the response,
so a partition of a deleted topic that the member has never reported is removed without a revocation.

**Tests.** `OutdatedTargetTest.topicThatWasDeletedAfterTheComputationIsNotAssigned` and `deletedTopicThatTheMemberNeverReportedNeedsNoRevocation`. **Cost.** None.

**Not covered,** by reading: librdkafka unsubscribes from a topic, or loses its ACL, between the assignment and its Metadata response. The coordinator cannot
tell that member from one that is still taking the partition over, so it waits for the rebalance timeout.
