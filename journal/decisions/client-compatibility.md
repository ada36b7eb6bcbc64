# Client compatibility and single operations

Java clients share the broker's codec, so they cannot find its defects. And the load generator times one workload, which
says nothing about codecs, commits or rebalances.

## The failover test

One cluster serves all six clients at once, and each broker is killed in turn. A cluster per client would have cost about a
minute each. Progress is the group's committed offset passing the end offset taken after the kill, which needs the producer,
the consumer and the coordinator.

The first run lost 12 records that kafkajs had reported as sent. Its retry loop sends only to brokers without a response for
that call, so a partition that moves to a broker that has answered is skipped. On Kafka 4.4 with one stopped broker, one record
per call lost nothing, and 30 records per call lost 14 of 60,000 with exit code 0. The test's client now sends one partition per
call, and the checks are unchanged.

## librdkafka's suite

No run found a difference in a supported feature. One configuration is not enough: without an authorizer 0081, 0109, 0115 and
0119 fail on Kafka too, SASL skips about a dozen tests, and 0107, 0111 and half of 0045 need the scenario `noautocreate`.

A failed subtest hides the later ones, so 0011, 0081 and 0137 also ran one subtest at a time. With supported settings substituted
in 0081, its CreateTopics and AlterConfigs subtests pass, and IncrementalAlterConfigs fails only for the group resource.

The machine was heavily loaded. On Kafka, 0055 missed a latency limit once, and 0113 passed only on the fourth attempt. The
first attempt of 0113 failed on both systems because its configuration file was replaced while it ran.

## Three false gaps

The first timings on an 8-core virtual machine showed differences that were not the brokers'.

| Observation | Wrong guess | Cause | Change |
|---|---|---|---|
| Consuming 500 MB took 4.1 and 7.0 s, against 0.6 and 1.0 s on Kafka | The I/O scheduler throttles cold reads | The brokers and their read threads were idle. Runflat runs first, while the clients' heap still grows onto untouched pages | A soft heap limit, and a whole warm-up pass: 0.7 and 1.0 s |
| Kafka needed 5 to 10 s to take 500 MB | | The guest returns free pages to its host, so new page cache is expensive | The page cache is kept full during the runs: 2.2 to 4.1 s |
| kcat consumed 1 MB records in 2.3 s, against 0.4 s | A fetch waits for a timeout | librdkafka pauses for 1 s once 64 MB are queued, and the faster delivery fills the queue | A larger queue for both systems |

## Records of 1 MB

This was the worst remaining gap: 2.76 s against Kafka's 2.18 s, and 7.1 against 4.8 s of broker CPU, in one run. Zeroing new
direct memory took about 14% of the shard thread's samples. The log's pool releases and allocates whole chunks, and the
adaptive allocator does not pool the replication's receive buffers above 1 MiB.

Broker CPU seconds, as the median of three alternating runs. Rows ran on two different machines, so compare only within a row.

| Comparison | 500 MB of 1 KB | 500 MB of 1 MB | 1,500 MB of 1 MB |
|---|---|---|---|
| Before, then an arena for network buffers above 1 MiB | 7.83, 7.04 | 6.91, 6.86 | 21.59, 20.47 |
| That arena, then `io.netty.allocator.type=pooled` | 5.20, 5.22 | 5.23, 4.84 | |
| That arena, then no zeroing and no arena | | | 14.45, 13.22 |

No zeroing is the default: it covers both allocators with two JVM options and no code. Its three pairs were 17% better, 14% better
and 1% worse, so the gain is near the noise. The arena is in `experiments/large-network-buffers`. The rest of the profile is copies
(into the log, into each follower's message, into the WAL), checksums and system calls.

In the final runs (`git show fe0454a:docs/performance.md`) the two systems are equal on 1 MB records. That was on the faster of
the two machines, so the change explains at most part of the difference from the first run. The librdkafka consumers are up to 29%
slower on Runflat; the cause is unknown.
