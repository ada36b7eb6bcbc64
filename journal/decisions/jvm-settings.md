# JVM settings of a node

## Problem

A broker has two cores and a 50 ms latency limit, must be serving within 4 s of a restart, and often shares a host with
other nodes. Its data is off the heap; the live heap was about 25 MB at 300 partitions.

## Collector

Three brokers pinned to two cores each, `keyed` traffic, 300 partitions, 15 s of warm-up and 10 s measured. The
40,000/s rows are three pairs that ran at the same time on different cores. The machine had 32 cores and a load average
of 47 to 61, and the generator waited for a CPU, so **the latencies describe the machine and not the collector**.

| Collector | Messages/s | Median pause, ms | Longest pause, ms | CPU µs per message | End-to-end p99, ms |
|---|---|---|---|---|---|
| G1, 10 ms goal | 25,000 | 10 | 34 | 114 | 72 |
| ZGC | 25,000 | 0.16 | 6 | 112 | 93 |
| G1, 10 ms goal | 40,000 | 20, 23, 15 | 47, 77, 31 | 56, 57, 69 | 270, 672, 179 |
| ZGC, minor cycle every 3 s | 40,000 | 0.16, 0.16, 0.19 | 23, 30, 23 | 72, 63, 70 | 1,769, 569, 191 |

ZGC's pauses are a hundred times shorter, but the expected gain in p99 did not appear, and it used more CPU in the three
runs at 40,000/s.

The comparison was repeated on idle machines at 75,000/s, with 22 s of warm-up and 14 s measured. Each figure is one run.
A collector in `RUNFLAT_OPTS` replaces the launcher's collector options.

| Collector | p99 ms | Lowest p99 of one second, ms | CPU µs per message |
|---|---|---|---|
| G1 | 28.9, 30.0, 13.6, 14.5 | 14.0, 12.2, 10.9, 11.7 | 50.8, 48.2, 45.7, 46.2 |
| G1, huge pages for the heap and `malloc` | 35.3, 22.7, 15.0, 14.7 | 11.1, 10.5, 10.6, 11.0 | 46.0, 43.2, 45.7, 45.7 |
| ZGC, 512 MB initial heap (the last two with huge pages for `malloc`) | 30.3, 28.4, 13.4 | 10.3, 10.2, 10.1 | 47.2, 48.0, 47.0 |
| Generational Shenandoah | 29.2 | 12.7 | 54.6 |
| Serial, 128 MB young generation | 15.8 | 10.1 | 46.4 |
| Parallel, the same, with compact object headers | 19.7 | 10.5 | 46.1 |

The guess that G1's pauses set the p99 was wrong. The runs fall into two groups, near 14 ms and near 30 ms, with or without
pauses. In the slow ones the p99 rises every 4 to 5 s, which is the interval of checkpoints, so the shared disk is the likely
cause. Without that disturbance ZGC gains at most 1 ms. G1 stays: Serial and Parallel stop the broker for a full collection,
whose length grows with producer and group state, and Shenandoah used the most CPU.

Huge pages seemed to save 10% in the first two pairs. In both, the G1 run was the first on a new machine, and the next two pairs
showed 0 and 1%. They also did not reduce the cost of first touching the tail cache (three pairs of `StorageBenchmark` runs, 5.9
to 7.3 s of system time without and 5.2 to 7.9 s with). They stay off.

## Memory

The heap starts at its minimum and the young generation is limited to 256 MB, so that a node on a large host does not
touch gigabytes. A broker that had just started had a resident size of 150 MB.

Netty's pooled allocator has no thread cache above 32 KiB. In one profile of `bulk` traffic at 60,000 messages/s it had
41% of the shard loops' Java samples. With the adaptive allocator for sockets that was 25%, and a shard's CPU use fell
from 72% to 54% of a core (one run each). Storage still uses the pooled allocator.

## Start-up

A restart after SIGKILL on two cores, with almost no data, took 1.74 to 1.81 s until serving (three runs, 2.8 to 2.9 s
of CPU). An [ahead-of-time cache](cold-code.md) came later.

After that a background thread loads Runflat's own classes (about 0.45 s of CPU in the next 2 s, compilation included),
so that a failure path does not read a jar. Classes of the JDK, Netty and Kafka's codec are still loaded on first use.

Snappy and LZ4 extract their native libraries to the temporary directory and delete them at exit. Nodes halt or are
killed, so 70 copies of each had accumulated after the first tests. A node now unlinks its copies once they are mapped.
