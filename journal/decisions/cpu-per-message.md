# CPU per message

## Problem

At 75,000 keyed messages/s the first version used 43 µs of broker CPU per message, summed over three brokers, and at 25,000/s
about 110 µs. So a broker used 0.9 to 1.1 cores at either rate: most of the cost did not depend on the messages.

Unless stated, runs are on the 3-broker rig with 2 cores per broker, 22 s of warm-up and 15 s measured, **one run each**. A p99
difference below 2x is noise.

## Roofline

Counted for one broker with `perf stat` over 4 s, on a machine that also ran builds. A broker leads a third of the messages and
stores all of them.

| Per broker and second | Keyed, 25,000/s | Keyed, 75,000/s | Bulk, 200,000/s |
|---|---|---|---|
| System calls | 27,100 | 18,300 | 18,300 |
| Socket sends | 7,100 | 4,700 | 4,200 |
| Context switches | 7,600 | 4,900 | 4,900 |
| Disk writes | 850 | 750 | 470 |
| **Per message, over three brokers** | | | |
| System calls | 3.3 | 0.73 | 0.27 |
| Socket sends | 0.86 | 0.19 | 0.063 |
| Context switches | 0.91 | 0.20 | 0.073 |
| Disk writes | 0.10 | 0.030 | 0.007 |
| Disk bytes, without the WAL's first fill | about 6,800 | about 6,400 | about 3,500 |

A message's bytes are copied 8 times in the kernel (1 produce, 2 replication sends and receives, 3 fetches) and checksummed 10
times (3 batches, 4 transport frames, 3 WAL frames). The JVM copies a keyed message 17 times: 3 into the tail, 2 into replication
messages, 3 into WAL frames, 3 into segment writes and 6 for fetches. A bulk message needs only the first 8.

| Share of the profile's samples, % | Keyed, 25,000/s | Keyed, 75,000/s | Bulk, 200,000/s |
|---|---|---|---|
| Kernel scheduler and its locks | 24 | 12 | 18 |
| Socket sends, with the receiver's side of loopback TCP | 16 | 13 | 23 |
| Copies in the JVM | 3 | 8 | 10 |
| Checksums | 0.5 | 1.4 | 2.9 |
| Optimizing compiler, after 30 s of load | 10 | 5 | 5 |

The first two rows overlap, because a send wakes its receiver. Copies and checksums in the JVM and the kernel come to about 3 µs
per bulk message, of 11 µs measured. Keyed traffic pays for events and batches instead. No method of ours has more than about 3%
of the samples, and the largest ones only load a partition's state, which suggests cache misses. The machine has no hardware
counters to confirm that.

There are *fewer* events at the higher rate, because everything coalesces once the loops are busy. The brokers used 2.8 of their 6
cores at 25,000/s, 3.4 at 75,000/s and 4.3 at 125,000/s. CPU per message below saturation therefore says little about capacity.
At 25,000/s one broker sent 2,800 replication messages, 2,450 reports, 2,500 fetch responses and 770 acknowledgments per second:
each Produce request travels almost alone.

## The disk is the limit

Bulk traffic at 200,000/s kept a p99 near 17 ms for one whole run and collapsed after 9 and 12 s in two others; two of the three final runs collapsed too. The first
guess was the journal commits of shared WAL files. But three plain writers of synced 2 MiB blocks show the same step:

| Writers | First 13 GB, MB/s | Afterwards, MB/s |
|---|---|---|
| On three loop disks | 1,204 to 2,108 | 422 to 533, with one peak of 1,027 |
| `dd` on the machine's file system | 1,423 to 1,669 | 338 to 467 |

The rig's three brokers share this disk. One copy on each is 3.2 KB per message, so no layout sustains more than about 130,000
messages/s there. Keyed traffic at 150,000/s had a p99 of 15 to 23 ms per second with 2 cores per broker and 11 to 14 ms with 4,
until the step came 5 and 10 s into the measured period.

## Fetches without a copy

A fetch copied each range from the tail into its response, which was 3.1% of the bulk profile. A range of at least 16 KiB that
fills half of its buffer is now retained instead. Readers also walked the batch headers of each range for its end offset, about 2%
of the keyed profile; the log now passes it. Both gains are below the variation between runs, so only the profile shows them.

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

On a volume capped at 125 MiB/s and 3,000 IOPS, with storage alone; three runs each:

| Load | Commits | p50 ms | p99 ms |
|---|---|---|---|
| 25,000 keyed batches/s | Adaptive | 4.2, 2.3, 2.7 | 37, 38, 38 |
| 25,000 keyed batches/s | At once | 5.7, 4.0, 2.2 | 63, 63, 59 |
| 940 bulk batches/s | Adaptive, at least 4 ms apart | 9.9, 4.2, 4.8 | 81, 13, 15 |
| 940 bulk batches/s | At once | 0.8, 1.2, 1.5 | 7, 12, 15 |

Pacing wins on keyed traffic. It loses 3 ms on this bulk load, whose 940 commits per second fit under the cap; smaller batches or
a file system that journals more would not.

Commits 2 ms apart, with sends at 80% of the acknowledgment delay, used 118 µs at 25,000/s against 127 and 133 µs (loaded
machine). That might bring this rate below half of Kafka's CPU, but it adds no capacity and would halve the rate of a producer that
waits for each acknowledgment, so it is not the default.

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

## More CPU than the first version

Three stall runs showed 14 to 20% more CPU per message than the first version. It was reproduced with brokers of one core at 30,000
messages/s: on three machines, two alternating runs each, with a profiler attached and 60 s of warm-up.

| Version | Mean CPU, µs | Range |
|---|---|---|
| First version | 55.7 | 51.4 to 59.5 |
| `ce2962d` | 62.6 | 55.4 to 69.9 |
| The same with uncommon traps | 59.7 | 55.3 to 67.2 |
| The same with huge pages and compact object headers instead | 60.0 | 56.9 to 68.2 |

The profiles show no single cause. Code compiled without traps may explain about 5%, which is the price of a steady first fault. A first
profile blamed `ProducerTable.findRow` for 7%. That was a wrong stack walk: the samples were page faults in a copy. Until the tail cache has
filled once, its first touch takes about a fifth of the CPU on these machines, so short runs overstate the cost.

`LogTail` looked at its oldest chunk for every tail read, which was about 1% of the samples, and now looks in its writable chunk first. Six more runs of each gave
54.1 µs with that change, 57.2 for `ce2962d`, and 56.9 with the change and compact headers, which therefore stay off. Other commits and the generator's
flags also differed, so the change alone is not shown to gain 5%. With two cores and 75,000 messages/s, one pair of runs gave 50.2 µs for the
first version and 50.7 before the change.
