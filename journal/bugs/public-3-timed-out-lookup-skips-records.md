# A slow timestamp lookup made librdkafka and kcat skip records

A tester (a model) found it on real processes. With 400 evicted partitions and 100 ms per store request, a replay from a time delivered 3,120 to 5,280 of 6,000 records, without an error.

**Cause.** A shard ran four lookups at once, also in the store, and each reserved `max.message.bytes` of a pool of 8 MiB. After 10 s the rest got `REQUEST_TIMED_OUT` and the offset -1.
librdkafka's `rd_kafka_offsets_for_times` appends every response to one list, retries some errors by itself, and copies each partition's first entry. So after a successful retry the caller gets -1, the end of the log.

`rd_kafka_handle_ListOffsets` (2.0.2 and 2.17) retries four errors:

| Error | Could a retry succeed? | Now |
|---|---|---|
| `REQUEST_TIMED_OUT` | Yes | `OFFSET_NOT_AVAILABLE`, or `NOT_LEADER_OR_FOLLOWER` before version 5 |
| `LEADER_NOT_AVAILABLE` | Yes. It replaced `OFFSET_NOT_AVAILABLE` before version 5, so kcat could skip a partition after any election | `NOT_LEADER_OR_FOLLOWER` |
| `UNKNOWN_LEADER_EPOCH` | Yes, once the new leader has the metadata | `NOT_LEADER_OR_FOLLOWER` |
| `FENCED_LEADER_EPOCH` | No, since the retry has the same epoch | Unchanged |

librdkafka fails the call after the replacements. The Java client retries them, and KafkaJS treats `NOT_LEADER_OR_FOLLOWER` like the old errors.

**Fix.** Besides those errors, 16 lookups per shard wait for the store at once. A lookup reserves a sixteenth of `max.message.bytes`, and is charged the rest when it finds its batch.
If the pool is full then, it drops the batch and queues again with the real size. Only the Java client repeats just the failed partitions, so librdkafka now gets 55 s and other clients 20 s. A closed connection's lookups do not start.

**Tests.** `OffsetQueryTest.boundsTheWaitForAStalledDisk`, `laterLeaderEpochGetsAnErrorThatLibrdkafkaReports` and `manyLookupsWaitForTheObjectStoreAtOnce`.

**Cost.** librdkafka's `query_watermark_offsets` raises an error in two more situations of an election, which it used to retry twice. A stalled store blocks a connection's later requests for longer.

## The offset -1001 without an error

librdkafka's admin call `ListOffsets` starts each result as -1001 without an error. `rd_kafka_ListOffsets_response_merge` copies a broker's results, and ignores the error of a request that got none.
So it happens only when no response arrives, because the broker was killed or paused. No response of a broker can prevent it. Applications must treat -1001 as a failure.
