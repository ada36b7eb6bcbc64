# A librdkafka consumer that hangs for good

## Problem

In a [fault run](../decisions/fault-testing.md#final-run), one librdkafka 2.14.1 consumer stopped after all brokers had been killed, and never closed.
It had no debug log. The question was whether a response of ours caused it.

## Cause

Two of the client's threads take two locks in opposite orders. [librdkafka issue 5476](https://github.com/confluentinc/librdkafka/issues/5476)
reports the same cycle, and the development version after 2.16.0 still has both code paths.

| Thread | Holds | Waits for | In |
|---|---|---|---|
| `rdk:main` | A partition's mutex | The client's write lock, to refresh metadata | `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, after the request failed |
| That of a broker which Metadata no longer lists | The client's read lock | That partition's mutex | `rd_kafka_toppar_forget_leader` or `rd_kafka_toppar_undelegate` |

So a broker must be named as a new leader, and be fenced while the consumer's epoch query to it is pending. Two failures in quick succession
cause that. Other threads stop at their next connection or disconnection, which matches the last line of the old log. That hang had no stacks,
so its attribution is an inference. Two hangs in the next run had these stacks.

| Reproduction | Consumers | Cycles | Deadlocked |
|---|---|---|---|
| librdkafka's mock cluster: all brokers fail, and return one by one. No records | 120 | 46 | 0 |
| The same with records and new leader epochs | 60 | 14 | 0 |
| The mock: slow brokers become the leaders, and then fail | 61 | 10 | 7 |
| Apache Kafka 4.4, four brokers: one is killed, and another 2 s later | 90 | 8 | 5 |
| Runflat, four brokers: one is killed while another is paused | 90 | 8 | 9 |

The first guess, a Metadata response with few brokers, was wrong: the first two rows have many of those. The consumers had default settings
and 48 partitions. The faults of the last two rows differ because failure detection does, so the counts are no comparison.
Debug logging makes it likelier, since the main thread logs while it holds the mutex: two of four tail consumers hung within 11 minutes.
The scripts are in `experiments/librdkafka-deadlock`.

## Options

The rejected ones were judged from the client's source, and not built.

| Option | Problem |
|---|---|
| Keep fenced brokers in Metadata for librdkafka | Their removal is what fails the client's requests to a silent broker. Those would wait for their timeout of 30 or 60 s, which is far more common |
| Remove them one response later | The same, whenever the client has no reason for a second refresh |
| Do not advertise OffsetForLeaderEpoch | The client queues the request until it is connected, so it still fails in the same handler |
| Send no leader epochs | Consumers would accept stale metadata, and miss a truncation after a forced election |
| **No change to the broker** | Such a consumer needs a restart, as with Kafka |

## The check

The fault run demanded progress that this client cannot give with any broker. It now takes a consumer's stacks when its main thread has not run
for 3 s. Only if they show both threads of this cycle, a new consumer continues the same history: a tail consumer at its next offsets. No limit
changes, the time until the restart counts as a stall, and the checker prints the number of restarts. Any other hang still fails the run.
Another model [reviewed that](../decisions/changed-checks.md#sixth-review-up-to-commit-7650b7f5).
