# Offset 0 made a default consumer skip a whole recreated topic

**Found by** a tester (a model). A member committed position 20 of a deleted topic, and the new topic's log start advanced to 10. The next librdkafka consumer read 0 of 990 records, and 980 before the
[earlier fix](position-in-deleted-topic.md).

**Cause.** That fix served offset 0, which was out of range, so `auto.offset.reset=latest` applied.

**Fix.** The coordinator requests the log start from the partition's leader and serves that. On real processes, the consumer reads all 990 records.

**Cost.** A new internal service, `log-starts`. While a group has such a position, an OffsetFetch opens one connection per remote leader and waits up to 2 s for the responses.

**Test.** `MembershipApisTest.positionInADeletedTopicIsReplacedWithTheLeadersLogStart` fails without the fix.
