# A position in a deleted topic was committed to its successor

**Found by** a model.

**How it showed.** A consumer read 42 records, the topic was recreated and got 100 records, and the consumer committed. With Java 4.4 and confluent-kafka 2.14.0, the new topic then had
offset 42, at which a consumer without leader epochs would resume.

**Cause.** The client tracks its position by topic name, and the broker ignored the commit's leader epoch.

**Fix.** From cluster version 3, a topic's metadata has its first leader epoch, which is above those of all deleted topics. A member's commit with a lower epoch succeeds and stores
nothing, as if it had preceded the deletion. Both clients then left no offset, read all 100 records and committed 100.

**Rejected.** An error would fail `commitSync` in programs that survive a recreation today. Forcing a rebalance would make a consumer with `auto.offset.reset=latest` skip records.

**Tests.** `MembershipApisTest.memberCommitsNoPositionInADeletedTopicToItsSuccessor`, `TopicRecreationTest.successorRecordsAnInitialLeaderEpochAboveThatOfTheDeletedTopic`.

**Cost.** One nullable field in the topic record. A member that supplies a constant epoch below the topic's first stores nothing. If the member exits before it reads the new topic, the
next one applies `auto.offset.reset`.

**Open.** These commits equal valid ones, so `OffsetApisTest.positionInADeletedTopicIsNotCommittedToItsSuccessor` is expected to fail:

- one without a leader epoch;
- one of a client that is not a member, because a tool that copies or restores offsets sends their old epochs too;
- one of another library. Sarama repeats the epoch that it fetched at its start, so the rule would discard all its commits after such a copy.
