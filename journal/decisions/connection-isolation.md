# Isolation on a connection

## Problem

Responses keep the order of requests. When two disks of one replica set stall, that partition's response waits, the client's window of five
requests fills, and every other partition of that client on that broker waits for the whole stall.

## Design

The leader appends the batch and answers `NOT_ENOUGH_REPLICAS_AFTER_APPEND`, which clients retry with the same sequence and without a
metadata refresh. A refusal before the append would create sequence gaps. Retries are answered at once while the stall lasts. A batch
without a producer ID keeps waiting, because its retry would be stored twice.

## Measurement

`experiments/connection-isolation/run.py`: five brokers, and one producer per client with default settings plus idempotence, at 500 records/s
over ten partitions of one leader. The followers of one partition stall four times for 2 s. The figures are the p99 in ms of the records that
were due during a stall, as the range of the runs. The machine had a load average of 80 to 160 on 32 cores, so only large differences count.

| Client | Other partitions, before | Early error for all clients | Final | Stalled partition, before | Final |
|---|---|---|---|---|---|
| Java 4.4 | 1,981 to 1,991 | 68 to 74 | 70 to 117 | 1,991 to 2,000 | 2,292 to 2,310 |
| librdkafka 2.14 | 1,995 to 2,013 | 73 to 94 | 66 to 69 | 2,008 to 2,010 | 2,715 to 2,780 |
| kafka-python 2.3 | 2,017 to 2,065 | 73 to 96 | 71 to 94 | 2,008 to 2,094 | 2,063 to 2,077 |
| kafkajs 2.2 | 2,003 to 2,029 | 2,266 to 3,548 | 2,022 to 2,044 | 2,002 to 2,017 | 2,024 to 2,040 |
| librdkafka without idempotence | 1,985 to 1,993 | 1,987 to 1,993 | 1,990 to 1,994 | 1,996 to 2,002 | 1,999 to 2,007 |

The first two versions ran alternately, three times each; an error in the script lost the first Java and kafkajs result of both. The final
version ran three times afterwards. No send failed in any run.

## Decision

Kept, with two restrictions that the first version lacked.

- Only for the three clients that gained. kafkajs retries the whole request, so it only pays the backoff. Sarama gives up after three
  retries. franz-go would probably gain, but was not run.
- Only while a later request of the same connection has committed. If all of a client's partitions stall, as on three brokers, the backoff
  would add 0.3 to 0.8 s and gain nothing.

The costs are that backoff on the stalled partition, and failed sends for a producer with a low `retries`.
