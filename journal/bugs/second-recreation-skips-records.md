# A second recreation of a topic made a consumer skip records

**Found by** a tester (a model). For Java consumers, it is a regression of an [earlier fix](java-client-fetches-deleted-topic-position.md).

**How it showed.** A member resumed at a recreated topic's log start of 50, read nothing, and committed after another recreation. The next member read 50 of 100 records.

**Cause.** OffsetFetch served the log start without a leader epoch, so the commit was not recognized as a position in a deleted topic.

**Fix.** It serves the topic's first leader epoch. On real processes, the next member reads all 100 records. With a log start in a later epoch, Java 4.4 and 2.8
(`auto.offset.reset` of `none` and `latest`), kafka-python and confluent-kafka read all records, since OffsetForLeaderEpoch returns no offset below the log start.

**Cost.** The consumer validates that epoch with one request.

**Tests.** `MembershipApisTest.positionInADeletedTopicIsReplacedWithTheLeadersLogStart` and two others now expect that epoch instead of -1, and fail without the fix.
