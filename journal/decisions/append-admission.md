# Append admission

## Problem

Four mechanisms held or refused batches: `RetryFence` (twice), `AppendQueue`, `EarlyAppends` and `SequenceGaps`. They depended on
each other by convention, and none looked at a batch's content. Real processes showed the consequences:

| Steps | Result on fe0454a |
|---|---|
| 20 batches, then other records from sequence 0, as franz-go sends after `PurgeTopicsFromProducing` | `DUPLICATE_SEQUENCE_NUMBER`, which clients report as success |
| A producer outlives its cluster, and the next cluster hands out its ID again | Acknowledged and not stored |
| A forced election of a partly rebuilt replica | Its producer table was ahead of its log: one batch twice, then a stuck producer |
| A retry on a `LogAppendTime` topic | The retry's time, not the stored one |
| A handover under a Java producer without idempotence | Batches reversed |
| A million invented producer IDs on one topic | New producers of all topics refused |

## One decision

`AdmissionRules.decideBatch` returns append, duplicate, wait, redirect or reject, and `AppendAdmission` carries it out. The fence and the
gap counter turned out to store the same fact, the oldest refused batch of a producer on a connection. That is now `RejectionHistory`,
which belongs to the connection. Connection IDs are gone, and one client can no longer fill a partition's table of gaps.

The wait for a predecessor stayed, as one rule. It had cut refusals by new leaders from 28 to 2 in [seven faults](fault-latency.md).

## What is a retry

Read in kafka-clients 4.4.0, kafkajs 2.2 and the development branches of librdkafka, franz-go and Sarama.

| Client | A retry has |
|---|---|
| Java | The same bytes |
| franz-go | The same records and timestamps, encoded and compressed again |
| librdkafka | The same messages with idempotence; other batch boundaries without |
| Sarama | The same batch. A message that passes through `produceSet.add` again gets the current time |
| kafkajs | The same records with the current time |

| Option | Result |
|---|---|
| Remember the batch's own CRC | Free, but `LogAppendTime` and new timestamps change it |
| Remember a CRC of the bytes after the header | Chosen for the last five batches: 24 more bytes per row and one more pass over each idempotent batch |
| Remember a CRC of the decoded records | Followers would have to decompress |
| Compare with the batch in the log | Chosen whenever the checksum is missing, differs or is not enough. It also covers rows of format version 1 and gives the stored `LogAppendTime` |
| Append a batch that repeats a sequence with other content | No: a retry with other boundaries would be stored twice. `OUT_OF_ORDER_SEQUENCE_NUMBER` is also Kafka's answer |

[Old duplicates](old-duplicates.md) had rejected a search of the log because a produce request would wait for cold reads. That wait is
rare, and it is the price of a true answer. A producer's sequences ascend with the offset, so the search bisects. It needs equal
timestamps too, because only the Java client sends such retries. If the batch was deleted or lost, the answer is the sequence error.

One ambiguity remains. Within the last five batches, the same sequences with the same keys, values and headers count as a retry, whatever
the timestamps.

A renumbered batch, with a new producer epoch after a delivery timeout, is not deduplicated. It cannot be told from a new batch
with equal content, and a wrong guess would lose data.

## Order without idempotence

The Java producer and kafka-python put each refused batch at the front of their queue, so pipelined batches return last first. Only a
refusal tells them of a new leader.

| Option | Result |
|---|---|
| Refuse one batch at a time | The client sends its later batches to the new leader, ahead of the rest |
| Close the connection | The client requeues in the same order |
| Stop the client with `throttle_time_ms`, then refuse one batch | Does not cover a client that is idle during the handover and sends a burst later |
| Forward and answer with success | The client stays on the old leader for 5 minutes, and a shutdown still cuts it off |
| Forward, then refuse; the leader recognizes the retries by checksum | Chosen, for clients that resend identical bytes. librdkafka would get duplicates, and restores its order itself |

The first version forwarded only held batches. With two stalled disks the controller forces the handover after 300 ms, and appended but
uncommitted batches were still refused: 190 reordered records and 230 duplicates, against 353 and 130 on fe0454a. They are now
forwarded with their position, and the new leader checks its epoch history for them.

```sh
bin/runflat bench run --rate 3000 --partitions 6 --producers 1 --groups 1 --warm-up 4s --duration 26s --non-idempotent \
  --producer-property acks=1 --fault stall,node=1,at=1s,for=4s --fault stall,node=2,at=8s,for=4s --fault stop,node=3,at=18s,for=3s
```

That run has no reordering or duplicate, with 329 retried records. The simulator's `HANDOVERS` scenario failed 45 of 100 seeds before, and 1 of
500 after. In that one, three batches were in flight when a stopping broker closed its sockets, which no broker can order.

The first guess for kafka-python was its software name, and changed nothing (25 reordered records against 27): it sends ApiVersions only
on its first connection. Its default client ID identifies it instead, and then none of 45,000 was reordered. librdkafka had no reordering before or after.

The cost: such a producer's first batches on a new leader wait about 50 ms for those that may still be forwarded.

## Limits on producers

| Option | Result |
|---|---|
| Per principal | Followers do not know the principal, and most clusters have only the anonymous one |
| An equal share per topic | A cluster with one large topic and many idle ones would lose most of its capacity |
| A topic may hold as many rows as remain free | Chosen. One topic stops at half, and only topics near their limit expire early |

librdkafka does not list `THROTTLING_QUOTA_EXCEEDED` among its retriable Produce errors, and renumbers all partitions after a permanent
one. So requests below version 11 get `NOT_ENOUGH_REPLICAS`, with the same message.

Sarama 1.50 sometimes hung after the two refusals that an expired producer gets. They cannot be dropped, because they protect a new
librdkafka producer's [first batch](sequence-gaps.md). Instead no producer expires while a directory has at most 100,000 rows, which is
13 MB. Sarama and franz-go themselves were not run.

## Batches that cross a graceful stop

A stopping broker forwarded batches for 200 ms after its handover and then closed its sockets. A Java producer that had not written to a partition in
that time still knew the old leader. If two of its batches crossed the close in transit, it retried them in reverse order. The simulator exempted that
case, and without the exemption 1 of 3,000 `HANDOVERS` seeds fails, once the model waits for the handshake as the real client does.

No longer period helps, since an idle producer refreshes its metadata only every 5 minutes, and the close can cross a request at any time. Now the broker
closes only its output, and processes requests until the client has closed its end. The client sees the same disconnect, but its batches are already
with the new leader, which recognizes the retries. The exemption is gone, and 6,000 seeds pass. `GracefulStopIT` shows it on real sockets.
