# An idle partition with a stopped ISR member delayed a consumer's other partitions

A tester (a model) stopped a replica of an idle partition with `min.insync.replicas=3`. With `fetch.wait.max.ms=10`, librdkafka got the records of a healthy
partition on the same leader a median of 111 ms after their acknowledgment.

**Cause.** Only the next lease could confirm the idle partition's log end, and `ResultVerifier` held the whole response until then.

**Fix.** If only partitions without records are unconfirmed, while the response has records or a shard has new ones, the wait ends after 10 ms with high watermark -1
for them. A shard that becomes ready starts the next round at once. An offset above the log end keeps the full wait, or its consumer would never get `OFFSET_OUT_OF_RANGE`.

**Tests.** `FetchTest`: `unconfirmedIdlePartitionDoesNotDelayRecordsOfOtherPartitions` and `offsetAboveTheLogEndIsConfirmedDespiteRecordsOfOtherPartitions`.

**Cost.** During such a fault, a consumer may not learn the idle partition's end while its other partitions keep delivering. A partition whose own records need
the next lease still holds up the response.
