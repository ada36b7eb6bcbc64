# A position in a deleted topic is committed to its successor (partly fixed)

**Found by** a model.

**How it showed.** A consumer read 42 records, the topic was recreated and got 100 records, and the consumer committed. With Java 4.4 and confluent-kafka 2.14.0, the new topic then had
offset 42, at which a consumer without leader epochs would resume.

**Cause.** The client tracks its position by topic name, and the broker ignores the commit's leader epoch.

**Failed attempt.** A topic stored its first leader epoch, and a Java or librdkafka member's commit with a lower epoch succeeded and stored nothing. That cured the case above.
A tester (a model) then showed that default Java consumers skipped records, which is worse, so it was reverted:

- A member that detects the truncation seeks to the new log start with its old epoch, and that valid commit was dropped.
- Without a stored offset, the next member resets to the end. With the old epoch stored, it detects the truncation and reads everything.
- A program that commits a constant epoch stored nothing, even on a topic without a predecessor.

**Rejected.** An error would fail `commitSync` in programs that survive a recreation today. Forcing a rebalance would make a consumer with `auto.offset.reset=latest` skip records.
No rule on epochs covers a commit without one, a tool that copies offsets with their old epochs, or Sarama, which repeats the epoch that it fetched at its start.

Storing offset 0 would make a Java consumer reset its position once the log start has advanced.

**Fix.** The commit is stored unchanged. It is marked if the name [had a predecessor](new-topic-holds-first-batches.md) and a Java or librdkafka member commits an epoch below the topic's first.
Java consumers fetched it unchanged until a [later fix](java-client-fetches-deleted-topic-position.md), and all others fetch the [log start](offset-zero-skips-whole-successor.md). OffsetForLeaderEpoch answers a predecessor's epoch with the new topic's first, so the position after a truncation is not marked.
On real processes, the next kafka-python 2.3 or confluent-kafka 2.14 consumer read 58 of 100 records before, and now reads all.

**Cost.** One byte per stored offset.

**Still open.** Commits of other clients, without an epoch, or without a membership. The last cannot be distinguished from a tool's copy.

**Tests.** `MembershipApisTest.membersPositionInADeletedTopicIsReplacedForEveryClient` and `OffsetQueryTest.predecessorEpochEndsAtTheLogStartInTheFirstEpochOfTheSuccessor`.
`OffsetApisTest.positionInADeletedTopicIsNotCommittedToItsSuccessor` is expected to fail.
