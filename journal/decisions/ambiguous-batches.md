# Open bugs with ambiguous requests

Testers (models) listed these from earlier runs and by reading. `experiments/client-faults/run.py` runs each against real processes, with librdkafka, KafkaJS 2.2.4
or raw requests. `AmbiguousBatchTest` shows the first three on the replication classes, marked as expected to fail. One run each:

| Scenario | Apache Kafka 4.4.0 | Runflat |
|---|---|---|
| `missing-first-batch` | Stores a new producer's second batch at its first attempt. librdkafka reported the missing first one as delivered | Stored both. Raw requests get the second stored alone at its third attempt, for which librdkafka must lose [its race](sequence-gaps.md) three times in a row |
| `renumbered-batch` | After a delivery timeout, one record is stored twice | The same |
| `restarted-sequence` | A second batch at sequence 0 with equal records gets the old offset | The same, [unless the first has a successor](../bugs/restarted-sequence.md) |
| `skipped-partition` | KafkaJS reports success for a record that it never sent | The same |
| `dropped-fetch-queue` | After a forced election, librdkafka skips 97 queued records | The same |

## Why no answer avoids them

| Scenario | Other answer | Its effect |
|---|---|---|
| `missing-first-batch` | Refuse retriably without limit | A producer whose topic was recreated sends the same requests, and would never continue |
| | A sequence error or `UNKNOWN_PRODUCER_ID` | That producer fails fatally, or [renumbers all partitions](sequence-gaps.md#what-clients-do) |
| `renumbered-batch` | Drop equal records in a new producer epoch | Loses new records with equal content. librdkafka also changes the batch boundaries |
| | Refuse the new epoch | Stops every producer after its first timeout. The timeout itself is local, and no response arrives before it |
| `restarted-sequence` | Append it, or send a sequence error | A retry of KafkaJS also differs only in its timestamps, and would be stored twice or fail |
| `skipped-partition` | Any Produce response | KafkaJS skips the brokers that have answered a `send`. Their request did not name the other partition, and no later one does |
| | Metadata that names no such broker as the leader | The partition would be unavailable, and the request does not say who has answered |
| `dropped-fetch-queue` | Conceal the truncation, or report an earlier one | The consumer misses the records that replace the truncated ones, or reads records twice. No request carries the application's position |

Two of them could be narrowed further. Neither change is built:

- `missing-first-batch`: record the next producer ID at a topic's creation, and never accept a gap from a later ID that cannot have expired. Brokers would have to
  discard their ID blocks at each creation, and forced elections would need an exception.
- `restarted-sequence`: compare the timestamps for clients whose software name is known to keep them. That adds a list of clients.

## An abandoned batch without idempotence

If a stored batch fails and its client never retries it, its `AwaitedRetries` entry stays for 10 minutes. It delays no other batch. But a new batch with the same
records and timestamps gets its offset, which is before the batches in between (`newBatchThatIsIdenticalToAnAbandonedOneKeepsItsOrder`, expected to fail).
That needs timestamps from the application. A retry has the same bytes, so removing the entry earlier risks a duplicate. Kafka stores every attempt.

## A producer snapshot that is ahead of its log

Such a replica stores a retry once after a forced election, also across a restart:
`BatchContentTest.leaderWithAPartlyRebuiltLogKnowsOnlyTheBatchesThatItHolds`.
