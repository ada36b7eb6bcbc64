# A refused OffsetFetch stalls a consumer's healthy partitions (open)

**Found by** a tester (a model). For Java consumers, it is a regression of an [earlier fix](java-client-fetches-deleted-topic-position.md), which stays because skipped records are worse.

**How it showed.** A cooperative Java member gained an offline partition whose committed position was in a deleted topic. For 20 s, it read no record of its retained partition with `poll(60 s)`,
500 per second with `poll(1 s)`, and about 4,700 per second with `poll(100 ms)`. It caught up when the leader returned.

**Cause.** Only the leader knows the log start, so the OffsetFetch fails. The rates show that the client retries it for the whole poll timeout.

**Rejected**, by reasoning and without an implementation:

- No offset: a consumer with `auto.offset.reset=latest` skips the whole topic.
- Offset 0, or a cached log start: the same happens if it is below the log start. In the tester's case, the coordinator also has no value to cache.
- The stored position: that is the earlier bug.
- A very high offset with the deleted topic's epoch, which forces a truncation to the log start: `committed()` and admin clients would return it.
- An error for that partition only: the Java consumer retries the whole request or throws.

**Test.** `MembershipApisTest.unreachableLeaderDoesNotFailAFetchThatIncludesAnotherPartition` is expected to fail.
