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
runs at 40,000/s. G1 is the default for now. It paused about once a second, which is enough to set the p99 on an idle
machine, so repeat this there: `RUNFLAT_OPTS=-XX:+UseZGC` replaces the launcher's collector options.

## Memory

The heap starts at its minimum and the young generation is limited to 256 MB, so that a node on a large host does not
touch gigabytes. A broker that had just started had a resident size of 150 MB.

Netty's pooled allocator has no thread cache above 32 KiB. In one profile of `bulk` traffic at 60,000 messages/s it had
41% of the shard loops' Java samples. With the adaptive allocator for sockets that was 25%, and a shard's CPU use fell
from 72% to 54% of a core (one run each). Storage still uses the pooled allocator.

## Start-up

A restart after SIGKILL on two cores, with almost no data, took 1.74 to 1.81 s until serving (three runs, 2.8 to 2.9 s
of CPU). No class data archive or ahead-of-time cache was tried: the target is met, and both are mapped files.

After that a background thread loads Runflat's own classes (about 0.45 s of CPU in the next 2 s, compilation included),
so that a failure path does not read a jar. Classes of the JDK, Netty and Kafka's codec are still loaded on first use.

Snappy and LZ4 extract their native libraries to the temporary directory and delete them at exit. Nodes halt or are
killed, so 70 copies of each had accumulated after the first tests. A node now unlinks its copies once they are mapped.
