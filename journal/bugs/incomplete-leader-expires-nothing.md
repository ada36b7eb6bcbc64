# An incomplete leader expires nothing while its followers are full

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** The leader has no space for its backfill. A full follower keeps 80,000 bytes with `retention.bytes=20000`.

**Cause.** Only the leader decides on expiry, by the bytes that it holds. See [the decision](../decisions/reclaiming-space.md).

**Test.** `RetentionTest.leaderThatLacksOlderRangesDeletesByTheSizeOfItsFullFollowers` is expected to fail.
