# Measurements of 0.4.0

[Quorum commit](quorum-commit.md), [rack loss](rack-loss.md) and the [shard cycle](shard-cycle.md) were measured on a shared machine. These runs repeat their targets on a 32-core virtual machine that ran
nothing else. [docs/reference/performance.md](../../docs/reference/performance.md) has the current figures, and the [last section](#tables-and-commands-of-earlier-commits) has the earlier commands and tables. Latencies are end to end, in ms, and cells list the runs in order.

## Targets

| Figure | Target | Measured | Met |
|---|---|---|---|
| A pausing broker's followed partitions, p99 | 30 | 14, 14, 26 | Yes |
| Partitions without a replica on it, p99 | 30 | 14, 14, 25 | Yes |
| A stall with a rack down, p99 | 50 | 17, 16, 24 | Yes |
| A rack and the active controller are killed, longest latency | 1,000 | 692, 713, 721 | Yes |
| The rack returns, p99 | 50 | 33, 20, 26; worst second 48, 25, 56 | Over the window, but not in every second. Substitutes were not counted |
| A silent rack | Live leaders' partitions continue | Their p99 was 146, 143, 118 | Yes, for a pause with producer buffers of 128 MiB. A network cut was not run |
| Jitter on every broker | 1.25 times a bare relay, plus linger | 108, 116, 98 | Unknown: no relay ran, and it had 6 brokers instead of 12 |
| 25,000/s: CPU µs; p99 | 55; 10 | 81, 78, 75; 10.8, 10.2, 10.0 | No; missed by up to 0.8 |
| 75,000/s: CPU µs; p99 | 25; 15 | 41, 46, 52; 30, 24, 23 | No |
| 150,000/s: p99 | 50 | 7,000 to 14,000, on earlier commits | No |
| Replay: MB/s; tail p99 | 600; 20 | 341, 393; 25, 18 | No; in one run. The fetch size was 64 KiB, and there was no burst |
| `linger.ms=0`: p50; p99 | 2; 5 | 2.02, 2.00, 2.10; 4.5, 4.4, 5.1 | Within 5% |

## Beside Kafka

Runflat was `15e8b61b`. The faults are shorter than the named scenarios, and follow each other in one cluster. In each round of both commands, the CPUs waited at most 5.4 s for the host.

| Window | Figure | Runflat | Kafka 4.4 |
|---|---|---|---|
| Pauses and jitter, whole run | p50 | 7.5, 8.1, 7.0 | 127, 74, 58 |
| Pauses, followed partitions | Longest produce gap | 116, 109, 56 | 655, 549, 514 |
| Pauses, led partitions | The same | 457, 467, 453 | 627, 541, 510 |
| Jitter | The same | 334, 328, 262 | 528, 516, 500 |
| Racks, whole run | p50 | 8.1, 7.8, 7.5 | 30 |
| | Broker CPU, µs per message | 252, 249, 240 | 477 |
| The kill | Longest produce gap | 688, 676, 680 | 8,126 |
| Stalls with a rack down | The same | 31, 32, 40 | 2,458 |
| The return | The same | 90, 151, 90 | 3,719 |
| The paused rack, followed partitions | The same | 198, 241, 281 | 3,506 |

- Kafka's first two rack runs ended with `UNAVAILABLE`, and with 8 and 1 sends still pending. The cause was not investigated.
- Both kills had one label, so their windows were pooled. The figures are those of all partitions.
- The runs with pauses skipped the final read-back; the rack runs included it. Two runs of Runflat had retriable commit errors, three in all.

## Beside 0.3.0

The versions were `36f9a811` and `d8e68e47`, each with its own generator and without the final read-back. During the first runs of 0.3.0, the CPUs waited 173 s for the host, against at most 2.7 s in the others.

- At 25,000/s, CPU time fell by 43%. At 75,000/s it ranged from 41 to 52 µs against 53 and 54, and was higher than on `662793ca` below, on another machine and with a longer run. That is not explained.
- The replay is no faster than in 0.3.0. It ran in the generator's process, which [can limit it](replay-recovery.md), although no report said so.
- A time limit of the script ended the first replay of 0.3.0 and the third of 0.4.0, so they have no figures. The latter had passed its verification, with 70,365 retried records, including those of the backlog.

```sh
sudo bin/runflat bench run --rate 30000 --partitions 300 --cpus 0-31 --skip-read-back --loop-disks --backlog 3GiB \
  --fault cold-cache,node=brokers,at=0 --replay-at 2s --replay-fetch-size 64KiB --warm-up 16s --duration 10s
```

## Earlier commits

These had `--partitions 300 --cpus 0-31 --warm-up 25s --duration 15s --skip-read-back` and one stall.

| Messages/s | Figure | `c22e40af` | `662793ca` |
|---|---|---|---|
| 25,000 | CPU, µs per message | 140, 144, 135 | 87, 87, 87 |
| | p99 | 15.2, 17.2, 15.1 | 11.1, 11.3, 11.3 |
| 75,000 | CPU, µs per message | 54, 53, 51 | 40, 37, 37 |
| | p99 | 25, 33, 23 | 17, 43, 20 |

The next runs were on `4186f65f` and `1ac781ac`, for 10 s after a warm-up of 20 s, with one controller. The host was partly disturbed, in the third runs.

| Load | Result |
|---|---|
| 25,000/s, 2 shards | 107, 77, 81 µs per message |
| 25,000/s, 16 shards | 87, 87, 150 µs |
| 75,000/s | 49, 41, 46 µs; p99 28, 16, 24 |
| 150,000/s | Overloaded: 77,000, 112,000, 152,000 messages/s; p99 7 to 14 s |
| 600,000/s offered, one group, tmpfs, 2 cores per broker | 126,000, 420,000, 212,000 messages/s |
| The same on 8 cores | 218,000, 522,000, 325,000; the generator limited the last two |

The target of three times the capacity on 8 cores is not shown to be met.

## With transactions, tiered storage and the balancer

The versions alternated on an otherwise idle machine, with `--partitions 300 --cpus 0-31 --warm-up 20s --duration 10s --skip-read-back` and one stall of 2 s. The load used none of the first two features. No run had a violation.

| Messages/s | Figure | `51f54824` | `38c9039e` |
|---|---|---|---|
| 25,000 | CPU, µs per message | 110, 89, 88 | 86, 87, 81 |
| | p99 | 15.9, 10.9, 10.6 | 10.8, 10.7, 10.5 |
| 75,000 | CPU, µs per message | 50, 40, 49 | 39, 35, 37 |
| | p99 | 28, 25, 16 | 15, **57**, 17 |

The features cost nothing that these runs show. The run with 57 ms had the lowest CPU time and a p50 of 11 ms instead of 7, which fits a saturated disk or a single saturated shard thread. Neither was checked.

## The final product code

`7731d04d` and `d8e68e47` (0.3.0) alternated, each with its own generator. The manual has the commands and the main figures. The CPUs waited at most 2.8 s for the host per round, except for 8.8 s in the last round of `7731d04d`, nearly all during its replay run.

| Load | Figure | `7731d04d` | 0.3.0 |
|---|---|---|---|
| 25,000/s | p99 outside the stall and its recovery | 9.5, 9.8, 10.4 | 15.6, 18.2, 14.3 |
| | Longest latency | 20, 22, 22 | 35, 59, 30 |
| 75,000/s | p99 outside the stall and its recovery | 50, 244, 21 | 35, 29, 35 |
| | Longest latency | 99, 334, 80 | 59, 68, 71 |
| Replay | Broker CPU, µs per message | 122, 107, 106 | 142, 133, 140 |

**At 75,000/s the p99 was worse than that of 0.3.0 in two of three runs**, and the host's CPU contention does not explain it. One replay ran at 72 MiB/s. These runs kept no logs, so neither cause is known.

Three more runs of `7731d04d` at 75,000/s kept their logs, on another machine and without a counterpart. No directory deferred writes or was degraded, so deferral does not explain their p99.
The p50 was 8.6, 11.5, 7.5; the p99 was 27.0, 49.7, 47.4, and 29, 27, 33 in the stall; CPU time was 40, 34, 40 µs. The worst seconds had 35, 62, 69, outside the stall.

## Deferred writes with one slow disk

Does [deferral](deferred-writes.md) hurt when only one disk is slow? `7fb4efb1` precedes it and `415520a9` includes it, with other changes. They alternated, and no run had a violation.

```sh
bin/runflat bench run --rate 25000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 14s --duration 48s --replay-at 25s --fault throttle,node=1,at=0s,for=48s,rate=160%
```

| Figure | `7fb4efb1` | `415520a9` |
|---|---|---|
| p99 | 18, 27, 111 | 17, 28, 52 |
| p99 during the replay | 28, 41, 60 | 22, 61, 74 |
| p99 of the worst second | 46, 50, 504 | 98, 95, 139 |
| Replay, MiB/s | 376, 337, 170 | 343, 171, 172 |
| Broker CPU, µs per message | 72, 82, 109 | 77, 93, 137 |
| Most leader changes of a partition | 1, 1, 1 | 2, 2, 2 |
| Seconds that the CPUs waited for the host | 0.3, 33, 160 | 0.3, 28, 124 |

Only the first pair was undisturbed. The overall p99 is no worse, but CPU time was higher in every pair and the worst second in two. The directory deferred in each run of `415520a9`, and was still degraded about 20 s later.

## Tables and commands of earlier commits

These were the manual's figures before the runs of `7731d04d`. In the first table, 0.4.0 is `36f9a811`, and beside Kafka it is `15e8b61b`. The first four sections ran on the idle 32-core machine, with 2 cores per broker and one shared disk. Figures above the goal of 50 ms are bold.

### Latency and CPU

```sh
bin/runflat bench run --rate 25000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 25s --duration 12s --fault stall,node=1,at=5s,for=2s
```

Three brokers served three consumer groups, and one disk stalled for 2 s. The load with `--producer-property linger.ms=0` had no stall, and ran for 8 s after a warm-up of 18 s.
The host withheld CPU time during the first runs of 0.3.0.

| Messages/s | Version | p50 | p99 | p99 in the stall, worse partition class | Broker CPU, µs per message |
|---|---|---|---|---|---|
| 25,000 | 0.4.0 | 6.0, 5.9, 5.8 | 11, 10, 10 | 12, 12, 11 | 81, 78, 75 |
| | 0.3.0 | 9.9, 7.5, 7.5 | 27, 15, 15 | 29, 16, 17 | 158, 138, 137 |
| 75,000 | 0.4.0 | 8.9, 8.3, 8.0 | 30, 24, 23 | 30, 26, 22 | 41, 46, 52 |
| | 0.3.0 | 21, 14, 12 | **60**, 43, 28 | **77**, 28, 28 | 59, 53, 54 |
| 5,000, `linger.ms=0` | 0.4.0 | 2.0, 2.0, 2.1 | 4.5, 4.4, 5.1 | | 408, 403, 435 |
| | 0.3.0 | 4.4, 3.2, 3.1 | 14, 13, 10 | | 824, 723, 697 |

At 75,000/s the brokers write 400 to 600 MB/s, which is this disk's limit. Seconds in which it keeps up mostly have a p99 of 11 to 20, and the others 25 to 55. CPU time is about 36 µs while each broker's
shards share a thread, and up to 51 on two threads. Three [shorter runs](#with-transactions-tiered-storage-and-the-balancer) of a later commit had a p99 of 15, **57** and 17, at 35 to 39 µs. [The journal](data-path-limits.md) has the cost of TLS and follower reads.

An unpaced replay of 3 GiB from a cold cache, with 64 KiB per partition and fetch, ran beside 30,000 messages/s. Two runs of each version have figures.

| Version | Replay, MB/s | p99 of the tail groups meanwhile |
|---|---|---|
| 0.4.0 | 341, 393 | 25, 18 |
| 0.3.0 | 410, 392 | 37, 34 |

With the data in memory, two consumers replayed 4 GiB at 269, 543 and 528 MB/s, and the tail's p99 per second was 16 to **53**.

### Leader moves

```sh
bin/runflat bench run --cpus 0-15 --dir /dev/shm --brokers 4 --controllers 1 --rate 30000 --skip-read-back --warm-up 22s --duration 27s --fault stop,node=2,at=1s,for=3s
```

Another cluster used the machine's other 16 cores, and `runflat broker drain` started after 21 s. The host withheld CPU time, most in the first run. [The journal](leader-moves.md) has the causes.

| Event | p99 of the worst second | Longest latency |
|---|---|---|
| A graceful stop, which is each process's first handover | **190, 74, 67** | 244, 210, 142 |
| The leaderships return | 30, 35, 27 | 110, 106, 99 |
| The first seconds of a drain | **89**, 20, 25 | 198, 37, 53 |

### Pauses beside Kafka

```sh
sudo bin/runflat bench compare --brokers 6 --partitions 300 --rate 60000 --groups 1 --cpus 0-31 --skip-read-back --warm-up 25s --duration 38s \
  --fault long-pauses,node=1,at=2s,for=14s --fault jitter,node=brokers,at=22s,for=15s
```

| Fault | Figure | Runflat 0.4.0 | Kafka 4.4 |
|---|---|---|---|
| Outside the faults | p99 | 13, 14, 12 | 553, 737, 313 |
| One broker pauses for 140 to 410 ms every 2 s | p99 of the partitions that it follows | 14, 14, 26 | 23,200, 467, 455 |
| | p99 of those without a replica on it | 14, 14, 25 | 2,753, 5,079, 461 |
| | p99 of those that it leads | **348, 354, 346** | 668, 487, 455 |
| Every broker pauses for a tenth of the time | p99 | **108, 116, 98** | 22,675, 5,014, 1,360 |
| Whole run | Broker CPU, µs per message | 67, 69, 64 | 146, 143, 143 |

Kafka is near its capacity at this rate. Its longest produce gap was 0.8 s, so its figures of seconds are the lag of the consumer group.

### Rack failures beside Kafka

```sh
sudo bin/runflat bench compare --brokers 9 --racks 3 --partitions 900 --rate 20000 --groups 1 --cpus 0-31 --warm-up 20s --duration 92s \
  --fault kill,node=rack-1,at=2s,for=24s --fault kill,node=active-controller,at=2s,for=24s \
  --fault stall,node=2,at=14s,for=2s,every=6s,count=2 --fault pause,node=rack-1,at=48s,for=40s
```

Two of Kafka's three runs ended with `UNAVAILABLE`, and have no latency. Runflat's runs were marked as generator limited: the consumer's thread used 97% of a core.

| Fault | Figure | Runflat 0.4.0 | Kafka 4.4, one run |
|---|---|---|---|
| Outside the faults | p99 | 15, 13, 12 | 1,729 |
| A rack and the active controller are killed | Longest latency | **692, 713, 721** | 8,520 |
| | p99 until they return | **220, 69, 56** | 7,274 |
| A disk stalls for 2 s, 12 and 18 s later | p99, worst partition class | 17, 16, 24 | 2,425 |
| The rack returns | p99, worst partition class | 33, 20, 26 | 3,965 |
| | p99 of the worst second | 48, 25, **56** | 3,834 |
| A rack is paused for 40 s | p99 of the partitions that it follows | **146, 143, 118** | 3,047 |
| | p99 of those that it led | **29,884, 29,884, 30,015** | 30,147 |

The last row is the Java client's default [request timeout](../../docs/operations/deploy.md#client-timeouts).

### Slow brokers

One of six brokers had a fault for 18 s, in one run each on a shared machine; see the [method](demotion.md#measurements). The same faults on all six demoted none.

| Fault | Messages/s | Leaderships moved within, s | p99 of its led partitions during the fault, ms | p99 from 8 s on, ms |
|---|---|---|---|---|
| `slow-cpu` | 6,000 | 3 | **228** | 18 |
| `jitter` | 6,000 | 5 | **70** | 15 |
| `short-pauses` | 600 | 4 | **134** | 13 |
| `long-pauses` | 600 | 6 | **268** | 31 |

With a packet loss of 3%, an idle broker lost its leaderships after 2.9 s.

### Disk stalls beside Kafka, version 0.2.0

```sh
sudo bin/runflat bench compare --scenarios stall --rates 5000,25000,75000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 30s
```

Three brokers of 2 cores served three consumer groups on the same kind of machine. One broker's disk stalled three times for 2 s in 30 s. Cells give the range of three alternating runs.

| Messages/s | System | p50 | p99 outside stalls | p99 in stalls: led partitions | Followed partitions | Broker CPU, µs per message |
|---|---|---|---|---|---|---|
| 5,000 | Runflat 0.2.0 | 6 to 7 | 10 to 11 | 10 to 11 | 13 | 352 to 438 |
| | Kafka 4.4 | 8 to 15 | 28 to 96 | 2,245 to 2,327 | 2,261 to 2,294 | 728 to 770 |
| 25,000 | Runflat 0.2.0 | 7 | 11 | 12 | 13 | 98 to 102 |
| | Kafka 4.4 | 59 to 66 | 118 to 159 | 2,703 to 2,851 | 2,736 to 2,933 | 172 |
| 75,000 | Runflat 0.2.0 | 9 to 11 | 15 to **60** | 20 to 34 | 18 to 31 | 37 to 41 |
| | Kafka 4.4, overloaded | 338 to 1,393 | 9,568 to 17,957 | 25,166 to 35,127 | 22,675 to 34,603 | 60 to 62 |

Kafka sustains the two lower rates, and reached 64,000 to 68,000 messages/s at the highest. It does not sync, and the stall is an `fsfreeze`, which blocks its
buffered writes at once and is harsher on it than a device stall.

[Substitutes](measurements-before-0.4.0.md#substitutes) has the latency of a stall while another broker is down, stopping or rebuilding, and the copy rates.

### Cores

With replication, one group and the data in memory, three brokers of 0.4.0 were offered 600,000 messages/s. They acknowledged 126,000, 420,000 and 212,000 on 2 cores each, and 218,000, 522,000 and 325,000 on 8.
The host was partly disturbed and the generator limited two of the runs on 8 cores, so [these runs](#earlier-commits) do not establish how capacity grows with cores.

With 0.2.0, one broker without replication, with its data in memory, acknowledged 313,000, 510,000 and 974,000 messages/s on 2, 4 and 8 cores, in one [overloaded run](latency-budget.md#capacity-by-cores) each.

### Compression and bulk loads

Brokers [compress](../../docs/internals/storage.md#compression) with spare CPU time. These figures are of version 0.2.0 or its development builds. Ranges cover three runs; [the journal](segment-compression.md#rates) has the commands.

| Load | Runflat | Comparison |
|---|---|---|
| JSON, 75,000/s, volumes of 125 MiB/s | p99 19 to 21; 0.64 to 0.71 disk bytes per byte, with up to 0.26 for creating the WAL | Incompressible records cost 2.2 bytes |
| JSON, 150,000/s for 5 minutes; one run | Sustained, with a p99 of **2.3 s**. Cores are short, and the disk gets 0.95 bytes per byte | |
| Cold replay of JSON at 125 MiB/s | 365 to 394 MiB/s | Version 0.1.0: 123 to 124 |
| Bulk, 200,000/s, three brokers on one disk | p99 **11 to 30 s**, at the disk's synced rate | Kafka, unsynced: 0.3 to 17 s |
| Bulk, 150,000/s, in memory; two runs on a busy machine | p99 36, **60** | Kafka: 4 and 16 s |
| Producing 500 MB of JSON, one core per broker | 2.0 to 2.2 s | Version 0.1.0: 1.4 to 1.9; Kafka: 6.3 to 6.7 |
| The same in 1 MB records | 1.8 s | Kafka: 6.0 to 6.6 |
| Consuming 300 such records with kcat | 0.7 to 1.3 s | Kafka: 0.3 to 0.6 |

The rate of [compaction](measurements-before-0.4.0.md#compaction) is in the journal.

### Transactions

Three brokers, a controller and the clients shared three cores of a heavily loaded machine, after a short warm-up, so compare only the ratios. The systems alternated, and cells list three runs in order.

| Measure | Runflat | Kafka 4.4 |
|---|---|---|
| One producer, transactions/s over 10 partitions with an offset | 88, 101, 97 | 24, 27, 27 |
| 16 producers, in total | 369, 351, 345 | 101, 110, 96 |
| `read_committed` p99 at 10 transactions/s | 25, 26, 32 | 70, 73, 62 |
| Longest transaction when its coordinator is killed, ms | 528, 551, 495 | 3,852, 3,882, 3,518 |

These are the [`transactions-*` operations](../../docs/development/benchmarking.md#single-operations) of `bench operations`. In [another test](transaction-participant.md), a disk stall of 2 s left Runflat's p99 at **55** and 43 (a third run failed in the client), against **56 to 73** without it, and raised Kafka's to 2.3 to 2.4 s.

### Limits

The figures for busy replicas and two stalled disks are of version 0.2.0.

**Many busy replicas.** With 6,000 busy replicas on each of three brokers of 2 cores, the p99 was 43 to **52** ms at 50,000 messages/s, and brokers used 70% of their cores.
Version 0.1.0 had 34 to 75 ms; see the [method](many-replicas.md#result).

**Extreme clients.** The [stress suite](../../docs/reference/limits.md#stress-suite) drives one API to its limit beside a normal client, with three brokers and a controller on four
cores. Nothing is lost, and no disk is marked degraded. The normal client's p99 was, in [one run each](leader-moves.md#greedy-clients) on a busy machine:

| p99 | Loads |
|---|---|
| 16 to 46 | `reconnect`, `lookup-one`, `delete-segments`, `every-api` |
| **60 to 137** | `topic-configs`, `expansion`, `metadata`, `describe`, `replay`, `groups`, `pipelining` |
| **197 to 319** | `lookup-many`, `create-partitions`, `wide-produce`, `unread-responses`, `fetch-sessions`, `max-replicas`, `idle-connections` |

**Two stalled disks of one replica set** stop its partitions' commits until one recovers. Other partitions had **56 to 120** ms.

**A silent broker** closes no socket, so clients wait for their [own timeouts](../../docs/operations/deploy.md#client-timeouts) even after its partitions have new leaders.

**Disk bandwidth.** A volume of 125 MiB/s holds 75,000 incompressible keyed messages/s of 1 KB by [deferring the second write](../../docs/internals/storage.md#deferred-writes). It then writes 1.2 bytes per stored byte, or 1.7 while only followers defer,
and the rest after the peak. When the limit began abruptly, on busy cores, the [p99 was 6 s](deferred-writes.md#a-real-cluster). Without deferral, three brokers at 150,000/s write
920 MiB/s together, which [overloads the test machine's disk](write-amplification.md) before their cores. Their p99 is then **7 to 14 s**.
