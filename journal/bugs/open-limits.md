# Open bugs that need a change of design

**Found by** models, in fault runs and by reading. Each test is expected to fail. The fixes below were considered, and none was built.
The other [known issues](../../docs/known-issues.md) have entries of their own.

| Bug | Test | Why it is open |
|---|---|---|
| An isolated ISR keeps revoked ACLs and credentials, and a topic whose deletion timed out | `ControllerOutageTest` | It cannot tell its isolation from an outage of the controllers. Requiring a lease would stop all writes in that outage |
| A deleted topic's name stays reserved | `TopicRecreationTest` | The reservation keeps that ISR from serving beside a successor |
| No write commits with no controller and one ISR member down | `ControllerOutageTest` | Only a controller can remove a member |
| A position in a deleted topic is committed to its successor | `OffsetApisTest` | The request [equals a valid one](position-in-deleted-topic.md) |
| A lost range leaves all groups of an offsets partition without a coordinator | `SnapshotTest` | The coordinator cannot know which groups the range contained. A group that looks new may have had members or offsets in it, so any answer could be wrong |
| No offset is fetched while writes are refused, if a new leader has entries above its high watermark | `FailoverTest` | It [cannot tell whether they were acknowledged](offset-fetch-waits-for-marker.md) |
| A fetch of expired offsets waits while nothing commits | `LogStartTest` | An election could undo a reported deletion |
| A segment of format 1 or 2 serves a foreign block that cuts no batch and matches its index | `RepairedVersion1Test` | [No local check can tell](foreign-block-in-old-segment.md) |
| Two stalled disks delay all partitions of a producer without idempotence | `StalledPartitionTest` | Responses keep the request order, and an early error would cause duplicates |
| An expired producer whose last batch is not found is refused twice | `LateRetryTest` | The refusals detect a batch that overtook its predecessor |
| A follower exceeds `group.memory.bytes` | `MemoryLimitTest` | A refusal would cost the partition a copy. A follower that unloads its groups must load them when it is elected, and meanwhile admits more of its own |
| A name that is repeated over 1,000 times occupies a request worker | `LargeRequestTest` | In some APIs the reader [cannot tell a key from a setting](colliding-names-occupy-a-worker.md) |
