# Seconds of delay without a matching fault

## Problem

Some runs had seconds with a p99 of 2 to 4 s at a pause of 300 ms, and runs at 75,000 messages/s had a p99 of 56 or 221 ms instead of 21. They shared one disk and a busy host.
The question was whether the broker has a state in which a short delay sustains itself.

`tools/trace-delay` answers it for each second: it runs a disk probe and a real-time scheduling probe beside the load, and reads every thread's CPU time and every broker's counters.
All runs have brokers of 2 pinned cores, the keyed workload, three groups, 18 to 20 s of warm-up and 25 to 30 s of measurement. No run had a violation; the logs were not read back.

## Where the time goes

One run each, before any change. The limit is the mean linger of 2.5 ms, four trips over loopback and one sync, which is about 4 ms. Other cells are those of the median second, in ms.

| Machine | Load | p50; p99 of the run | Worst second | Disk probe, longest | Shards run; wait | Compilers | Follower round trip |
|---|---|---|---|---|---|---|---|
| Idle, 32 cores | 3 brokers, 75,000/s, disk | 8; 28 | 47 | 1 | 942; 321 | 156 | 3 |
| | The same on a tmpfs | 8; 29 | 48 | 0 | 855; 569 | 89 | 3 |
| | Disk, a tenth of the CPU withheld in bursts of 5 ms | 8; 35 | 56 | 2 | 773; 421 | 105 | 3 |
| | 150,000/s, disk | 10; 64 | 139 | 3 | 1,195; 564 | 201 | 5 |
| | 6 brokers, 60,000/s, five pauses of 300 ms | 8; 27 | 371 | 2 | 985; 300 | 117 | 3 |
| | The same with a tenth withheld | 9; 43 | 336 | 4 | 856; 505 | 135 | 4 |
| Shared, 20 cores | 3 brokers, 75,000/s, disk | 7; 44 | 237 | 3 | 784; 239 | 77 | 3 |
| | Capped at 3,000 IOPS and 250 MiB/s | 8; 25 | 36 | 3 | 940; 393 | 108 | 3 |
| | A tenth withheld in bursts of 30 ms, and three pauses | 13; 175 | 426 | 5 | 779; 615 | 140 | 8 |
| | A quarter of all CPUs withheld in bursts of 20 ms, and pauses | 51; 383 | 631 | 48 | 614; 804 | 116 | 14 |
| Busy host, which took a further 40% | A quarter withheld, tmpfs | 549; 27,132 | 30,015 | 0 | 354; 1,271 | 506 | 109 |

- **A pause costs its own length and no more** on an idle machine, also when it led to moves of the balancer and a demotion. The 109 leader changes cost one second with a p99 of 45 ms.
- **The second of 237 ms had a disk probe of 64 ms,** so the shared disk started it. One batch also got an early error in that second; see below.
- **Seconds appear when the round trip stays above about 50 ms.** The busiest partition gets 8% of the records, which is 100 batches of 16 KiB per second from each producer, and a producer has five in flight.
  In the last row, nine tenths of the load got through while the p99 grew by 0.7 s per second.
- **Not among the events of the worst seconds:** the WAL's rate limit, a wait for a WAL file, or a degraded directory.

## Compilation on a starved broker

Seconds of delay can be produced at will: withhold a quarter of the brokers' CPUs in bursts of 5 ms, and shorten the warm-up to 6 s. The load is 75,000/s on a tmpfs, on 20 pinned cores of a shared machine.

| One run's seconds | p99 ms | Compilers, ms | Shards run; wait | Follower round trip |
|---|---|---|---|---|
| 1 to 9 | 2,327 to 2,884 | 559 to 781 | 405 to 484; 1,280 to 1,509 | 27 to 57 |
| 12 to 24 | 49 to 110 | 49 to 230 | 614 to 715; 715 to 863 | 7 to 9 |

The optimizing compiler takes one of the two cores for about 20 s of CPU time, and the other threads share the second. Their round trip then reaches the limit of the busiest partition. The delay ends when the compiler does.
The less CPU time the host leaves, the longer that takes: in the last row of the first table, the compiler still ran after 40 s, and took more time than the shards.
Code that runs for the first time starts shorter bursts of 300 to 1,000 ms, such as at the first scrape of the metrics and the first handover.

The scheduling policy of the thread `C2 CompilerThread` was changed from outside, as `renice` and `chrt --idle` do. Cells are the p99 in ms of one run each, of 16 to 24 s.

| Setting | Default | `nice 15` | `SCHED_IDLE` | `FreqInlineSize=100`, `MaxInlineLevel=8` |
|---|---|---|---|---|
| As above; the first two columns alternated | 1,778; 2,572 | 220; 1,794 | 151 | 1,044 |
| Two clusters at once on 32 cores | 8,389 | | 196 | |
| The same on a new machine, where writes to the tmpfs took 100 to 1,200 ms | 21,889 | | 16,908 | |
| 20,000/s, and instead an ordinary busy process on each broker CPU | 103 | | **1,294** | |

`nice` did not reduce the compiler's share. `SCHED_IDLE` halved it and removed the seconds, but **beside other busy processes it caused stalls of 1.4 s** and ISR changes.
The longest safepoint was 58 ms, so the starved thread probably held a lock of the JVM. It is therefore not in the product, and **this delay remains**.
Less inlining ended the delay after 5 s instead of 7 to 11, and [costs 6% of the shards' time](data-path-limits.md) for good. Not tried: a limit on the compiler's share that leaves its priority unchanged.

## A saturated shared disk

The final code was to run ten times at 75,000/s, and with capped disks at 100,000 and 150,000/s. To save time, two clusters of three brokers ran at once on one machine. That was a mistake, because together they exceeded its disk.
So these runs show only what a shared disk does, and **ten good runs in a row are not shown**, nor what breaks first under a cap.

| Load of each cluster | Runs | p99 of the run, s | Disk probe in the median second, ms | `wal` stage in that second, ms | Shards run |
|---|---|---|---|---|---|
| 75,000/s | 8 | 5.7 to 19.8 | 32 to 51 | 22 to 1,370 | 227 to 978 |
| 100,000 and 150,000/s, capped | 1 each | 29; 38 | 35; 37 | 1,179; 1,250 | 323; 366 |
| One cluster alone: 6 brokers, 60,000/s, five pauses | 1 | 0.073, and 0.344 in the worst second | 18 | 7 | 1,067 |

The independent probe is 10 to 50 times slower than on an idle disk, and in the worst seconds the brokers wrote about 100 MB/s each, far below their cap. **Here the trace shows the disk.**
Some brokers deferred their second write, and one directory was degraded. A disk that takes 30 ms for a small write leaves little of the 50 ms that the busiest partition allows.

## Early errors for a delay that all partitions share

A leader [fails a stalled partition's batches early](connection-isolation.md), if another batch of that connection has committed since the wait began. In a delay of the whole broker or disk, a batch that commits just before or after it
also satisfies that. The client then backs off for 100 ms and retries that partition's batches one at a time. With a quarter of the CPU withheld, up to 591 batches per second got this error.

The wait now counts only from the first delayed commit. If nothing in the connection's latest request has committed, the threshold is 200 ms higher.
The two versions of each pair ran at the same time on 16 cores each, at 75,000/s on a tmpfs. Retries include the warm-up.

| Disturbance | Retries, before; after | p99 ms | Maximum, ms |
|---|---|---|---|
| All disks stall for 80 ms every 2 s | 712; 0 | 89; 89 | 221; 163 |
| Each broker is paused for a tenth of the time | 184; 0 | 114; 111 | 264; 228 |
| The last row above | 29,173; 1,652 | 27,132; 26,739 | 28,967; 28,443 |

The first two "after" runs also had the variant below. **The retries are gone, but the p99 is unchanged.** The guess that they caused the seconds was wrong: an overload does that without them.
The cost is that a real stall of one partition delays its connection for 260 ms instead of 60, if the last request before the client's window filled has only stalled partitions.

[A threshold that follows the shard's longest recent wait](../../experiments/commit-jitter/README.md) was built too. With a quarter of the CPU withheld, there was nothing left for it to remove: 0 against 59 retries, at a p99 of 236 against 255 ms.
