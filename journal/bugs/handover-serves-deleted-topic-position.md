# During a handover, OffsetFetch served the position in a deleted topic

**Found by** a tester (a model). In a rolling restart, 16 of 2,970 kafka-python consumers skipped records. It was a regression of [the log start lookup](offset-zero-skips-whole-successor.md).

**Cause.** Without the leader's log start, the coordinator served the stored position.

**Fix.** It returns a retriable error instead.

**Test.** `MembershipApisTest.fetchOfAPositionInADeletedTopicFailsRetriablyIfTheLeaderIsUnreachable` replaces a test that required the old position.

**Cost.** While such a partition has no reachable leader, only Java consumers can fetch its offset.
