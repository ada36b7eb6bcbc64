# Sequence gaps

## Problem

In a [fault run](fault-testing.md#final-pass), librdkafka raised its producer epoch and stored a batch twice. A sequence error was
the presumed cause, and commit 0a7d47e refused each new gap retriably once. Neither the cause nor the effect of that change had
been observed. The simulator could not tell, because its producer reconnects and resends everything after each error.

## What clients do

Read in kafka-clients 4.4.0 and in the development branches of librdkafka, franz-go and sarama.

| Answer | librdkafka | Java | franz-go | sarama | Runflat sends it |
|---|---|---|---|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER` for a later batch | Raises the epoch and renumbers **all partitions** | Retries | Ignores it | Sends one batch at a time | No longer |
| The same for the oldest batch | Fatal | Renumbers that partition | Raises the epoch | Fails the batch | If batches were abandoned or lost |
| Success after an earlier batch has failed | Reports the **earlier ones as delivered** | Retries them | Retries them | Sends one batch at a time | Only if they are committed |
| `UNKNOWN_PRODUCER_ID` | Renumbers, or fatal after a retry | Renumbers that partition | Raises the epoch | Fails the batch | Never |
| `DUPLICATE_SEQUENCE_NUMBER` | Success | Success | Success | Success | For [committed sequences](old-duplicates.md) |
| `INVALID_PRODUCER_EPOCH` | Fails the batch and renumbers all | Fails the batch | Raises the epoch | Fails the batch | After the client has used a later epoch |
| Another permanent error | Fails the batch and renumbers all | Fails or splits the batch | Fails the batch | Fails the batch | For invalid, oversized or unauthorized batches |
| `NOT_LEADER_OR_FOLLOWER` | Retries, and marks it as not persisted | Retries | Retries, and allows cancellation | Retries | Also after an append |

All four retry Runflat's other errors with the same sequence, except that franz-go does not retry `CORRUPT_MESSAGE`. librdkafka also
renumbers all partitions when a message times out locally. No broker can prevent that.

## Observations

All with librdkafka 2.14.1 and `debug=eos`.

**The cause is confirmed.** 16 producers with default settings sent 8,000 records/s to 24 partitions of four brokers for 330 s, while
random brokers were restarted with SIGTERM. Everything shared one 8-core machine with eight consumers that reread the topic. One run each:

| Broker | Restarts | Records | Sequence errors | Stored twice |
|---|---|---|---|---|
| Parent of 0a7d47e | 25 | 2,722,087 | 4 | 1 |
| Apache Kafka 4.4.0 | 17 | 2,713,330 | 72 | 15 |
| cedcb61 | 24 | 2,713,941 | 0 | 0 |

The producer of that one duplicate logged `skipped sequence numbers` on partition 10, 49 ms after a `NOT_LEADER_FOR_PARTITION`, and
then renumbered partition 14, which held the duplicate. Killing brokers was the wrong first guess: 92 faults in 9.7 million records, 42
of them kills of all brokers, caused no sequence error on the parent. cedcb61 passed 85 such faults in 9.8 million records.

How a later batch reached the leader alone is **inferred**. The thread of the old leader decrements the count of messages in flight
before it requeues the refused batch, so the thread of the new leader can send the next one first.

**0a7d47e was not enough.** `LibrdkafkaSequenceGapIT` creates gaps with a proxy that corrupts one batch's checksum:

| Scenario | Parent of 0a7d47e | ce2962d | 248275e |
|---|---|---|---|
| One gap, while another partition's batch is stored but unacknowledged | Duplicate | Passes | Passes |
| The same gap repeatedly | Duplicate | Duplicate | Passes |
| A new producer's first batch is refused repeatedly | **Acknowledged and lost** | **Acknowledged and lost** | Passes |

The last case had been recorded as a reordering. The broker never acknowledges the late first batch, but librdkafka does so itself
once the second has succeeded.

## Options

Both the sequence error and the acceptance of an unknown producer are safe only for the producer's oldest unacknowledged batch.

| Option | Result |
|---|---|
| Never send the sequence error | After a forced election or an abandoned batch, a producer would retry until its delivery timeout, if it has one |
| Accept only IDs that the partition may have expired | Not exact: brokers hand out IDs from blocks, so a new ID can be below an expired one. A producer also continues in a recreated topic, which has expired nothing |
| Count attempts on one connection in one leader epoch | Chosen. Clients retry from their oldest batch, and the leader sees all of a connection's batches in order. No stored state is needed |

Two attempts would suffice without the race above. With three, librdkafka would have to lose it at three consecutive leader changes
while this leader's epoch stays the same. A batch that fails its checksum never reaches the leader, so it starts a new connection ID.
The sequence error also waits 2 s and needs a read lease, because a deposed leader lacks what its successor has acknowledged.

The costs: an expired producer retries twice instead of once, and a client that reconnects after every error would never get past a
gap. The five tested clients keep their connection (`ProducerExpirationIT`); franz-go and sarama were not run.

## The simulator

`LibrdkafkaProducer` models the table above and the race. In seeds 1 to 1,000, the parent of 0a7d47e fails 397 times: 42 with a
duplicate, 354 with only a renumbering, and one with a fatal error. ce2962d passes them, so only `IdempotenceTest` and the proxy cover
repeated gaps. In 10,000 seeds on cedcb61:

| Branch | Count |
|---|---|
| The client overtakes its oldest batch | 19,848 |
| A known producer's gap is refused retriably | 8,171 |
| A later batch is refused behind it, or behind another refusal | 114,009 |
| The sequence error is deferred after three attempts | 3 |
| The sequence error is sent | 0 |
| An unknown producer is accepted | 17,713 |
| A batch is acknowledged by its successor | 5,922 |

The first check of that acknowledgment was wrong: it ran at once, before any read had shown the batch's offset, and failed 10 of 600
seeds. It now runs after the final reads.

One of the 10,000 seeds found an unrelated fault. A broker that waited for a stalled disk during its shutdown still held a read
lease, although the controller took its process for ended and released a deleted topic's name. `BrokerNode.close` now ends the leases first.
On commit 6824530, seeds 1,001 to 51,000 pass, with 4,649,098,940 events and 44,117 gaps of known producers.

## A consumer that skipped records

One read-back lacked 4,475 records that a second read found. A debug log of a similar gap, of 1,080 records, showed the cause. After a
leader change, librdkafka asks for the end of the epoch that it has read up to. It compares the answer with its position at the time of
the response, which a fetch from the old leader can have moved into a later epoch. It then assumes a truncation, seeks, and drops
the records that it has queued.

| Option | Result |
|---|---|
| End each fetch response at an epoch boundary | No help: the next fetch still moves the position into the next epoch |
| `auto.offset.reset=error` | The consumer gets an error instead, but that is not the default |
| Answer with the end of the previous leader's epoch | Chosen, for version 2 of the request, which librdkafka sends, and only if no forced election followed the requested epoch. Consumers read only committed records, so nothing else truncates them |

Random pauses could not compare the versions: 1 of 64 reads had a gap at first, and then 0 of 176 both before and after the change. A
proxy that holds one fetch response until the query arrives could. In three runs each, the consumer skipped 7 of 20 records on
Apache Kafka 4.4.0 and on cedcb61, and none with the change.
