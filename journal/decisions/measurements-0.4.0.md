# Measurements of 0.4.0

[Quorum commit](quorum-commit.md), [rack loss](rack-loss.md) and the [shard cycle](shard-cycle.md) were measured on a shared machine. These runs repeat their targets on a 32-core virtual machine that ran
nothing else. [docs/reference/performance.md](../../docs/reference/performance.md) has the commands and the main tables. Latencies are end to end, in ms, and cells list the runs in order.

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
