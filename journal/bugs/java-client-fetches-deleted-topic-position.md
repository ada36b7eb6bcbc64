# Java clients fetched the position in a deleted topic

**Found by** the author (a model) of an [earlier fix](mirrormaker-translates-predecessor-position.md). Another model found the consumer's case while checking this fix.

**How it showed.** A member committed position 20 of a deleted topic, and its successor got 1,000 records. A Java admin client that named the partition and set `requireStable` fetched 20.
With a log start of 50, a Java consumer with the default `auto.offset.reset=latest` read 0 of 950 records.

**Cause.** Such a request counted as that of a consumer, which validates the leader epoch. An admin client validates nothing, and a consumer detects no truncation at a position below the log start.

**Fix.** The special case is deleted, so every client fetches the log start. On real processes, Java 4.4, Java 2.8 and confluent-kafka consumers read all records
under each of the three reset policies, with log starts of 0, 10 and 50. The admin client fetches the log start.

**Rejected.** Serving the stored position to a Java group member if the leader does not answer: both the skipped records and a wrong result of `committed()` would remain during a handover.

**Cost.** While such a partition has no reachable leader, a Java consumer starts none of the partitions that it was assigned with it, like other consumers. In the test it read nothing
of a healthy topic for 15 s, and all records after the leader returned. With `auto.offset.reset=none`, it resumes at the log start and no longer gets a `LogTruncationException`.

**Tests.** In `MembershipApisTest`, `positionInADeletedTopicIsNeverServedUnvalidated`, `membersPositionInADeletedTopicIsReplacedForEveryClient` and
`fetchOfAPositionInADeletedTopicFailsRetriablyIfTheLeaderIsUnreachable` fail without the fix.
