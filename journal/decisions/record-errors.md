# Record errors (KIP-467)

## Problem

Ten records without a key in a batch of 100 for a compacted topic made librdkafka report all 100 as `INVALID_RECORD`. An application that
drops invalid records and resends the others thus dropped 90 valid ones. The response had no `record_errors`.

## Options

| Option | Result |
|---|---|
| List every invalid record, as Kafka 4.4 does | A batch may decompress to 64 MiB, about 9 million records, so a request of 1 MiB could cause a response of 700 MB |
| List three, as Kafka's development branch does | Bounded, but an application needs a round trip per three invalid records |
| List none when memory is short | Brings the bug back under load |
| Two per batch always, and 10,000 more per request from the memory pools | Chosen. A truncated list errs only toward a resend: the client reports an unlisted invalid record like a valid one |

The errors are charged at validation, because a batch can wait for seconds afterwards. They are attached only to a permanent error: librdkafka
applies `record_errors` whatever the code. A valid batch allocates nothing new, except its limits on a topic that has timestamp limits.

## One invalid record

The wrong guess was that Kafka's response would suffice. With exactly one entry, librdkafka 2.14.1 overwrites the error of every record with the
batch's code (`rd_kafka_dr_msgq0`). So that entry is repeated for librdkafka, which matches the first copy and ignores the second. Its development
branch rejects a list that is longer than the batch, so a batch of one record keeps one entry.

Records reported as invalid, of 100, in one run each (`RecordErrorIT`, and its clients against Kafka). Missing keys and old timestamps gave the same counts:

| Client | Invalid | Kafka 4.4.0 | Runflat, Kafka's response | Runflat |
|---|---|---|---|---|
| Java 4.4 | 10 | 10 | 10 | 10 |
| Java 4.4 | 1 | 1 | 1 | 1 |
| librdkafka 2.14.1 | 10 | 10 | 10 | 10 |
| librdkafka 2.14.1 | 1 | 100 | 100 | 1 |

Records that cannot be decoded fail the batch without a list, as in Kafka: the boundaries of its records are then unknown.
