# Handovers on overloaded cores reordered and duplicated batches without idempotence

Three brokers, a controller and the producers shared one core with two to six busy processes. Each producer sent a record every 3 ms to 6 partitions, all of
which moved 30 to 100 times. The clients' logs were compared with the stored records.

## Causes

Every traced case began with the former leader's close of the connection.

| Client | Trace |
|---|---|
| kafka-python with its own `client_id` | Two or three requests crossed the close, and it retried them in reverse order. It was not recognized, so no broker announced their order |
| Any kafka-python | It ran 200 ms late, read the last responses together with the close, and discarded them. Their batches were stored twice. This was not known |
| librdkafka | Three connections reached 11 s together and were closed within 42 ms. Its metadata refresh then moved the partition during the retries |

Reading the code showed a fourth: the leader held a first batch for 100 ms, so a former leader that ran later than that was overtaken.

## Rules

| Rule | Basis |
|---|---|
| librdkafka gets a leader hint with its success, and is never closed | `rd_kafka_handle_Produce_parse` applies the hint whatever the error code. Versions before 2.5 are forwarded until their periodic refresh, at 20 ms per request |
| kafka-python gets the first byte of its next response while it is idle | `KafkaClient._poll` closes a readable connection without a request in flight, so no request crosses and no response is lost. A late client parses the byte as the start of a response, and the broker tries again |
| A first request with correlation ID 1 that is not ApiVersions counts as kafka-python | It names itself only on its first connection. A false match changes only forwarding and the order of retries |
| The leader asks its predecessors to flush | This replaced the rule that compared the ages of forwarded batches, and its conversion of clocks. Epochs order the waits, so two leaders cannot wait for each other |

A flush waits for a blocked connection only if that has produced to the partition. Waiting for all would let one stalled partition delay the first batches of all others.

## Measurements

| Client | Before: records, inversions, duplicates | After |
|---|---|---|
| librdkafka 2.14 | 47,219, 1, 0 | 67,559, 0, 0 |
| kafka-python 2.3 | 15,272, 0, 77 | 19,293, 0, 0 |
| The same with its own `client_id` | 10,219, 3, 36 | 19,625, 0, 0 |

One inversion is weak evidence for librdkafka; its trace and the absence of closes are the argument. Its median latency in equal runs fell from 28 to 6 ms, because forwarding ends at once.
In one run, kafka-python closed 274 connections itself and retried no batch.

A connection's first batch after an election now also waits for one poll of the former leader's sockets, up to about 50 ms.

## What failed

The hint made graceful stops worse. A stopping broker took no further request while it answered the pending ones. librdkafka followed the hint in one of those responses, and retried the blocked
request behind a later batch: 1 inversion in 18 stops. The broker now serves such a connection until it is idle, and kafka-python until it closes, for up to 2 s. Then 54 stops under two librdkafka producers had no inversion.

The first version also throttled kafka-python, to make it idle, and closed after 20 ignored bytes. One `flush()` then hung for over 60 s with no request in flight. By its source, a throttled connection has an infinite
`connection_delay`, so nothing wakes the sender when the throttle time ends. Only a stopping broker still throttles it. The measurements above are of that first version.
The final one stored 47,259 records of kafka-python and 12,440 of librdkafka once and in order, through 160 handovers and 27 stops.

A flush also awaited a peer that was fenced at its start, and so was never asked. If that peer returned meanwhile, each first batch waited for its whole timeout. The simulator found it.

## What remains

- A stopping broker must close eventually. kafka-python then stores a batch twice if it has not read the last response. TCP does not show whether an application has read its input.
- Brokers of 0.3.0 reject an uncommitted batch with `NOT_LEADER_OR_FOLLOWER`, which librdkafka retries even with `retries=0`, and cannot acknowledge a forwarded one. An upgraded peer cannot change that.
