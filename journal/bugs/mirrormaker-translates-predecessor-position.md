# MirrorMaker 2 translated a position in a deleted topic

**Found by** a tester (a model). After a recreation, the target cluster's consumer skipped 85 of 120 records, and `kafka-consumer-groups` showed a lag of 20 instead of 120.

**Cause.** The [earlier fix](position-in-deleted-topic.md) served the old position to every Java client, but only the consumer validates it. The metric ignored the mark.

**Fix.** A Java request counts as a consumer's only if it names topics and sets `requireStable`. Others get the [log start](offset-zero-skips-whole-successor.md), and the metric is 0.
On real processes, the target's consumer reads all 120 records and the lag is 120.

**Cost.** A lag that is computed from the metric includes the offsets below the log start.

**[Fixed later](java-client-fetches-deleted-topic-position.md).** An admin client that names partitions and sets `requireStable` sends the same request as a consumer.

**Tests.** `MembershipApisTest.positionInADeletedTopicIsNeverServedUnvalidated` and `metricOfAPositionInADeletedTopicIsZero` fail without the fix.
