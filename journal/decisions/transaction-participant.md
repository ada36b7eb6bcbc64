# The participant of transactions

The [design](transactions-design.md) gave the rules. This records where the code differs, what went wrong, and what ran.

## Differences from the design

| Design | Built | Why |
|---|---|---|
| `ProducerKind.CONTROL`, and control batches pass admission | `Participant` appends them directly | They need none of its rules. Four callers of `hasSequences` would have needed a third case, and a waiting control batch would have had to check its leader epoch again |
| The kind comes from the attributes | From the producer ID | The ordinary append already reads the ID, so it pays one comparison. Validation rejects a flag that disagrees |
| A service responds *pending* before the RPC timeout, and a closed connection must fail no other call | A handler responds `RETRY` after 2 s, and the timeout of 5 s closes the connection | All requests are idempotent, and the router repeats them on a new connection after 2 ms |
| A decision waits for an older epoch's open transaction | It gets `RETRY`, and starts a query | Only an orphan causes this, so it needs no queue |
| An unknown transactional producer always gets a sequence error | A V1 producer continues at its third attempt, unless its transaction is open or the partition has had a forced election | V1 sequences continue across transactions. A partition that it writes once a day would have cost an abort each time |
| No WriteTxnMarkers | Its abort asks the coordinator to abort the whole transaction | `kafka-transactions abort` sends it. A local abort, as in Kafka, would let the other partitions commit |
| After a forced election, the leader aborts an inherited transaction unless it is its epoch's first | A decision says whether it is the first, and a V1 batch has the coordinator abort the ongoing transaction | The log cannot tell. Treating every decision without an epoch bump as V1 would abort the commit of a resumed Flink job |

Two rules are new:

- **A participant refuses a decision of an outdated coordinator epoch.** A log forgets a producer's last number after 15 minutes. A coordinator that was paused for longer could repeat
  that decision, and end the next V1 transaction with it.
- **A registration's failure applies only to the batch that started it.** Otherwise a delayed V1 batch could fail a batch that arrived after its AddPartitionsToTxn.

One option was dropped without a measurement: taking a V2 decision as the grant for the next epoch. It saves a message and a copy, but no latency, since the registration's round trip and commit take at least as long.

## Mistakes

- A decision first waited for the commit of the log end. A log that a shutdown has closed ignores appends, so that offset was already committed, and the decision was acknowledged without its control batch.
  The next leader would have aborted a committed transaction as an orphan. Reading `WalBackedLog` found it, after the five frameworks had passed through graceful stops. It now waits for the batch's own offset.
- An orphan was aborted below `min.insync.replicas`. The simulator found that.
- The limit on skipped aborted bytes first allowed each partition a whole read, so one task could scan 512 MiB of headers. It now ends the read within the range.

Each of the 24 mutations fails its unit test. Six ran on 20 seeds of the `TRANSACTIONS` scenario, which caught all but `transaction-delivery-commit`.

## Stock applications

Three brokers, one controller and two applications shared three cores. Each application read 500 records/s for 100 s from six partitions. About every 10 s a broker was killed, stopped, paused for 2 or 5 s, or had its
disk stalled for 3 s, or the applications were killed. One `read_committed` consumer checked the output during the run, and another afterwards. Each configuration ran once.

| Application | Failures of its own | Results read | Duplicated or reordered | Longest pause of the output |
|---|---|---|---|---|
| Streams 4.4.0 | 2 kills, 5 thread failures | 50,000 | 0 | 22 s |
| Spring Kafka 4.2.0 | 2 kills, a rollback in 30 batches | 50,000 | 0 | 34 s |
| Flink 2.2.1, connector 5.0.0, `INCREMENTING` | 2 kills, and task failures | 50,000 | 0 | 14 s |
| The same, `POOLING` | 2 kills, and task failures | 50,000 | 0 | 9 s |
| Connect 4.4.0, file source | 1 kill | 50,000 | 0 | 13 s |
| MirrorMaker 4.4.0, within one cluster | 1 kill | 50,000 | 0 | 21 s |

For Streams and Spring, the long pauses come from the applications' own restarts. Without those, and with a controller outage of 8 s added, each had two pauses above 2 s, of 2.1 to 2.2 s, both while a broker was paused for 2 s.

Streams, Spring, Connect and Flink with `POOLING` ran again at commit 8d113152, with 45,000 records and controller outages, and had no violation. Spring paused for 61 s after its own kill: its consumers waited for
the pending offsets of the killed process until `transaction.timeout.ms`.

Flink's window between a checkpoint and its commit is too short to hit by chance. So its `FlinkKafkaInternalProducer` wrote a transaction and exited, all nodes were killed, and another process resumed and committed it twice.
The ID was then initialized and used again. All 1,000 records became visible once.

librdkafka 2.14.1 passes its tests 0055, 0061, 0103, 0129 and 0137. kafka-python 2.3.0 and kafkajs 2.2.4 commit and abort transactions. They and kcat read the 300 committed records of a topic with 9,000 aborted ones of 10 KB,
which ended in an open transaction. No client missed the list of aborted transactions.

## Latency of `read_committed` beside Kafka 4.4

`bench run --bootstrap-server … --transactional-producers 8 --transaction-rate 2 --rate 100 --partitions 12 --duration 27s`, at commit 45a9ae55. Three brokers, one controller and the clients shared three cores
without pinning, on a machine with a load average of 115 to 170, so only the ratios mean much. Each broker had a loop-mounted ext4 file system. In a stall run, each was frozen for 2 s in turn. The systems alternated.

| From a transaction's intended start to its read | Runflat p50 | Runflat p99 | Kafka p50 | Kafka p99 |
|---|---|---|---|---|
| Healthy | 23, 21, 23 ms | 73, 69, 56 ms | 96, 95, 81 ms | 215, 338, 191 ms |
| Three stalls | none, 21, 24 ms | none, 55, 43 ms | 96, 91, 82 ms | 2,408, 2,327, 2,310 ms |

A first attempt with 6 producers at 5 transactions/s overloaded Kafka, whose p99 was 6 to 13 s with or without stalls. Runflat had 74 to 121 ms there. Before the processes got a higher priority than the machine's other work, one healthy run of Runflat had 668 ms.

The first stall run has no figure, because the checker reported a fatal `InvalidTxnStateException` for a producer's first commit, before any stall. The producer still had unsent batches, and only EndTxn makes that error fatal.
The Java client 4.4.0 tests for unsent batches before it locks its request queue, so a commit can overtake them when its sender thread is preempted in between. The coordinator then sees an empty transaction, and nothing is written.
This is inferred from the log and the client's source, and was not reproduced.
