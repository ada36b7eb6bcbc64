# Open bugs with ambiguous requests

Testers (models) listed these from earlier runs and by reading. `AmbiguousBatchTest` shows each on the replication classes, marked as expected
to fail. No fix was built, and they were not run against Apache Kafka.

| Bug | Effect | Why the broker cannot tell |
|---|---|---|
| `missing-first-batch` | A new producer's second batch is stored at its third attempt, and librdkafka then reports the first as delivered. It must lose [its race](sequence-gaps.md) three times in a row | A producer whose topic was recreated sends the same requests, and must continue |
| `renumbered-batch` | After a delivery timeout, a client sends stored records again in a new producer epoch | librdkafka also changes the batch boundaries. Dropping a new batch with equal content would lose data |
| `restarted-sequence` | A client that restarts its sequences with equal records gets the old offset, and nothing is stored | A retry of kafkajs also differs only in its timestamps |
| `reversed-retries` | Without idempotence, the Java client and kafka-python reverse batches that were refused for too few replicas or an unknown topic | The refusal is promised, and no leader can store the batches first |

A replica whose producer snapshot is ahead of its log stores a retry once after a forced election, also across a restart:
`BatchContentTest.leaderWithAPartlyRebuiltLogKnowsOnlyTheBatchesThatItHolds`.
