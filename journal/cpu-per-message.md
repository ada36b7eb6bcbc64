# CPU per message

## Problem

At 75,000 keyed messages/s the first version used 43 µs of broker CPU per message, summed over three brokers, and at 25,000/s
about 110 µs. So a broker used 0.9 to 1.1 cores at either rate: most of the cost did not depend on the messages.

All runs below are on the 3-broker rig with 2 cores per broker, 22 s of warm-up and 15 s measured, **one run each**. A p99
difference below 2x is noise.

## Roofline

One message of 1 KB, with three copies and three consumer groups, summed over the cluster:

| Work | Count | Unit cost | Total |
|---|---|---|---|
| Socket copies in the kernel: 1 produce, 2 replication sends, 2 receives, 3 fetches | 8 | about 0.1 µs | 0.8 µs |
| Copies in the JVM: 3 into the tail, 2 into messages, 3 into WAL frames, 3 into segment writes, 6 for fetches | 17 | 0.05 µs in cache, 0.2 µs from memory | 2 µs |
| Checksums: 3 of the batch, 4 of transport frames, 3 of WAL frames | 10 | 0.03 µs | 0.3 µs |
| Disk | 7.2 KB | about 1 GB/s sustained, shared by all brokers | 140,000 messages/s |

The unit costs of copies and checksums are estimates from the profile's shares. The per-byte floor is thus about 3 µs, and
the disk limits the rate long before the CPU does. The rest is paid per event: a system call, a timer or a thread wake-up,
which costs several microseconds in a virtual machine. In a profile of one broker at 75,000/s, the shard loops had 77% of the
samples, the WAL thread 8% and the background thread 8%; scheduler and lock code of the kernel had 12% by itself, all copies
10%, and checksums 1.3%.

## Pacing: at once against adaptive

The first guess was that longer intervals would remove most events. They did not. A 75,000/s rig and a 25,000/s rig ran side by
side on one machine, which raises all p99 values.

| Variant | 75,000/s: p50, p99 ms | CPU µs | 25,000/s: p50, p99 ms | CPU µs |
|---|---|---|---|---|
| 1 ms commits, sends at half the acknowledgment delay | 8.1, 32 | 46.6 | 9.5, 58 | 112 |
| Both at once | 7.3, 21 | 45.3 | 7.5, 27 | 104 |
| 2.5 ms commits | 8.6, 23 | 43.9 | 8.6, 32 | 99 |
| 2.5 ms commits, sends at the whole delay | 10.7, 38 | 47.2 | 8.3, 19 | 102 |

The first row's host was also short of CPU. On loopback, the producers' `linger.ms=5` and the time of a synced write already
set the batch size, so the variants do not differ measurably. At 5,000/s with `linger.ms=0`, 2.5 ms commits raised p50 from 2.1
to 3.8 ms. The adaptive intervals stay, because they cost little here and bound IOPS and packets on capped volumes and slow
networks. The patch is in `experiments/pacing`.

## Fewer shards

| Shards on 2 cores | 75,000/s: p50, p99 ms | CPU µs | 25,000/s: p50, p99 ms | CPU µs |
|---|---|---|---|---|
| 2 (the four rows above) | 7.3 to 10.7, 21 to 38 | 44 to 47 | 7.5 to 9.5, 19 to 58 | 99 to 112 |
| 1 | 7.1, 26 | 33.9 | 7.0, 41 | 72.7 |

This was the largest single gain, about 28%. A second shard adds a wake-up to every request and doubles the replication
sessions and WAL completions, while the WAL thread and the collector compete for the same two cores. It became the default, and that was a mistake: at 150,000/s on a noisier machine, one shard had a p50 of 24 ms and a p99
of 317 ms (25 µs), and two shards 12 ms and 58 ms (30 µs). Capacity within the latency limit matters more than CPU below it, so
the default is one shard per core again. `num.shards=1` suits a 2-core broker that shares its cores.

## Collector and memory

| Change, at 75,000/s with two shards | p99 ms | CPU µs |
|---|---|---|
| First version, G1, alone on the machine | 20.9 | 42.8 |
| Chunk index with offsets on the heap, per-thread recycling of chunks, tenuring after one collection | 17.5 | 41.2 |
| The same with huge pages and compact object headers | 15.7 | 40.7 |
| The same with the parallel collector | 15.0 | 44.0 |
| ZGC, beside another rig (G1 there: 21 to 38 ms, 44 to 47 µs) | 34.3 | 51.0 |

The three changes of the second row were timed only together. In profiles, the index search had 3.5% of the samples before its
change and under 1% after, and the pool's free-run search 3.4 to 4.7%. Huge pages are left off: the gain is within the noise,
and their first touch can wait for memory compaction. G1 stays. Its pauses were 5 to 9 ms once a second, because it kept the
heap at 90 MB; higher free ratios now let the young generation grow.

## Deoptimization at the first fault

A profile taken as a replay began showed the optimizing compiler with 16% of the samples: branches that had never run were
compiled as traps, and hitting them discards the hot methods. One run each at 75,000/s, with a replay and a 5 s stall; p99 in ms:

| Shards | Traps | Replay | Stall, led | Stall, followed | Recovery | CPU µs | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|
| 1 | on | 725 | 365 | 123 | 68 | 40.7 | 212 s |
| 2 | on | 114 | 190 | 66 | 27 | 47.1 | 85 s |
| 1 | off | 87 | 88 | 35 | 15 | 32.9 | 4 s |
| 2 | off | 78 | 101 | 27 | 15 | 42.4 | 1 s |
| 1, ZGC | off | 127 | 118 | 39 | 12 | 30.8 | 1 s |
| 2, 256 MB young generation | off | 93 | 87 | 24 | 18 | 41.3 | 5 s |

The first two runs were disturbed by their host, so this table does not isolate the gain. It agrees with the pair of runs in
[fault-latency.md](fault-latency.md), and costs no visible CPU, so traps are off. The replay's excess is its first second: later
seconds had a p99 of 20 to 42 ms.
