# A former leader acknowledges the batches that it forwards

**Problem.** A former leader stored a batch without a producer ID on the leader and then rejected it. The leader recognized the retry by a digest,
so a new, identical batch got the old offset and was not stored (`AmbiguousBatchTest.newBatchThatIsIdenticalToAnAbandonedOneKeepsItsOrder`).

**Rule.** No such batch is deduplicated by content. The former leader returns the committed offset with a throttle time, and closes the connection.
`AwaitedRetries`, `AwaitedRetry`, `AwaitedRetrySender` and their three replication entries are gone. The entries of a 0.3.0 leader are skipped.

| Choice | Reason |
|---|---|
| One batch per connection and partition is in transit until it is appended | A failure then leaves no gap. The limit is one batch per round trip between brokers, not measured on a slow network. [Pipelining](../bugs/forwarding-backlog.md) replaced it |
| Two results per batch: its position, then its commit | After a second election, the next leader recognizes the position in its epoch history. That is no comparison of content |
| librdkafka and unknown clients are forwarded too | Only the digest needed byte-identical retries |
| Unknown clients only on connections from before the handover | We assumed that KafkaJS does not refresh its metadata after an idle close, so it needs a rejection on its next connection |
| 100 ms between the last response and the close, except for Java and librdkafka | kafka-python's `_recv` discards the bytes that it reads together with the end of the stream |
| No forwarding across protocol versions 3 and 4 | Either direction would store retries twice or keep the digests |

## `LingeringClose` stays

The design deleted it. An idle producer cannot be throttled, so its burst can cross the close of a stopping broker, and it retries in reverse order.
That had failed 1 of 3,000 `HANDOVERS` seeds before the class existed. Storing those batches needs the digest. They are now read and not stored, and only
their [order is announced](retry-order-limits.md).

## Measurements

Real processes on four shared cores, 12 partitions per client, 21 handovers (9 while idle, followed by a burst) and 2 graceful stops. Each client sent 11,104
records, and KafkaJS 1,888. Cells are inversions, one number per run. No run had a duplicate or a failed send.

| Client | Before | First version | With both corrections below, sharing the cores with a second cluster |
|---|---|---|---|
| Java 4.4 and 2.8.2, KafkaJS | 0 | 0 | 0 |
| Java 3.9.1 | Not run | 0 | Not run |
| Java 2.3.1, which is not recognized | Not run | 9 | Not run |
| kafka-python | 0 | 0, 0 | 0 |
| kafka-python with its own `client_id` | 33 | 0, 0 | 1 |
| librdkafka | 1 | 0, 1 | 7 |

Two librdkafka producers at 1,000 records/s each had 3 inversions in 28 handovers before, and none in 31 with the first version.
The overloaded run was not traced. In a second one, 180 requests had crossed the closes, and one inversion followed; see [the limits](retry-order-limits.md).

## What failed

- **Closing librdkafka's connection at every handover.** Its reconnection backoff doubles unless a connection lasts 10 s. With a handover about every second, the
  worst latency rose from 0.45 to 3.4 s. Forwarding until the connection is 11 s old gave 0.38 s, with no inversion in 37 handovers.
- **A fixed limit on the leader's wait for forwarded batches.** A long backlog can outlast it, and continuous forwarding for one client delayed all others.
  Each forwarded batch now carries its age, and a connection waits only for batches that are about as old as its own first one.

**Cost.** A handover pauses such a producer's connection to the former leader for about 200 ms, with all its partitions, and clients log the close.
The 100 ms wait of a first batch after an election now applies to every client without idempotence, unless it has `acks=0`.
A batch that fails after its append, as for too few replicas, is stored again by its retry, as in Kafka.
