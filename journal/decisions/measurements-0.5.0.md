# Measurements of 0.5.0

Development commits of 0.5.0 alternated with 0.4.0 (`b8e30c31`) on an otherwise idle 32-core AMD EPYC virtual machine with one disk, as root. Each version used its own generator, and Kafka used the newer one.
Latencies are end to end, in ms, and cells list all runs in order. No run had a violation or a failed send; none had the final read-back. The scripts are in [experiments/release-comparison](../../experiments/release-comparison/README.md).

## Targets

| Target | Measured | Met |
|---|---|---|
| A stall of 2 s: every class within 1.5 times the p99 without a fault | 3 brokers at 25,000/s: 1.47, 1.2, 1.1 times; the second after it 2.7, 1.2, 1.1 | In the stall; afterwards in two of three runs |
| The same for 7 s | 3 brokers at 75,000/s: 1.7, 1.1, 1.1 times | In two of three runs |
| The same for its recovery | 2.5, 2.6, 0.9 times | No |
| Worst second within 50 ms, 3 brokers | 34, 29, 23 in the stall; 42, 62, 21 in the recovery | In the stall; in two of three recoveries |
| Both targets on 6 brokers | On a quiet host, within 1.5 times, but of a p99 of 40 and 113. Worst seconds 75 and 169 | No |
| Stalls of 60 s, a throttled disk | Not run; see [the earlier runs](long-disk-stalls.md#result) | Not shown |
| Ten runs without seconds of delay | One run on a starved host had a p99 of 29 s | No |
| Replay of 600 MB/s within 1.25 times the tail's p99 | 255, 434, 400 MB/s at a p99 of 16, 16, 22 | No |

## What got worse

- **CPU time per message** rose by 34 to 74% at 75,000/s, by 11 to 111% at 25,000/s, and by 3 to 25% on six brokers, pair by pair. The six brokers had 45 s of warm-up, and the others 25 s.
  In the capped runs below, the compilers were still two to four times as busy as 0.4.0's. So the [idle scheduling class](leader-move-latency.md#scheduling-the-compilers) probably prolongs the warm-up; the shorter WAL interval also costs CPU time. No run separated them, or measured a fully warm broker.
- **On a starved host**, the new version fell further behind: a p99 of 29 s against 3.2 s. That is one pair, and both were seconds behind when the measurement began. It was not traced.

## Six brokers beside Kafka

Runflat was `2429ade4`. Each node had an ext4 image on the shared disk, and a stall was an `fsfreeze`. The balancer was on.

```sh
sudo bin/runflat bench compare --systems runflat,kafka --brokers 6 --partitions 600 --rate 60000 --group-members 2 --cpus 0-31 --skip-read-back \
  --warm-up 45s --duration 42s --fault stall,node=4,at=4s,for=2s,label=2s --fault stall,node=1,at=10s,for=7s,label=7s
```

| Figure | `2429ade4` | 0.4.0 | Kafka 4.4 |
|---|---|---|---|
| CPU time that the host withheld, s | 934, 10, 2 | 1,057, 4, 3 | 11, 7, 1 |
| Messages/s | 59,383; 60,002; 60,018 | 60,627; 60,005; 60,001 | 56,761; 56,108; 57,534 |
| Broker CPU, µs per message | 93, 111, 97 | 90, 89, 87 | 148, 147, 144 |
| Whole run: p50 | 362, 8.4, 8.5 | 91, 8.6, 7.9 | 177, 222, 153 |
| p99 | 28,967; 45; 62 | 3,178; 70; 34 | 38,273; 32,244; 31,457 |
| No fault: p50 | 112, 14, 21 | 68, 9.3, 10 | 135, 120, 103 |
| p99 | 508, 40, 113 | 242, 81, 40 | 23,593; 22,675; 21,234 |
| 2 s stall, p99: led | 582, 30, 28 | 150, 22, 34 | 21,234; 9,961; 32,899 |
| Followed | 782, 30, 29 | 188, 22, 32 | 42,467; 13,304; 12,911 |
| Other | 32,506; 29; 26 | 4,686; 21; 30 | 12,714; 34,865; 13,435 |
| Its recovery, worst class | 32,506; 46; 88 | 4,522; 68; 45 | 42,467; 34,865; 32,899 |
| 7 s stall, p99: led | 32,506; 22; 51 | 4,080; 66; 86 | 7,635; 11,272; 12,124 |
| Followed | 12,976; 22; 63 | 1,860; 45; 41 | 11,731; 34,865; 12,780 |
| Other | 1,262; 20; 55 | 934, 41, 40 | 41,943; 13,238; 32,768 |
| Worst second | 17,564; 29; 169 | 3,949; 94; 87 | No delivery in six seconds of each run |
| Its recovery, p99: led | 32,113; 52; 36 | 3,244; 77; 24 | 7,602; 11,207; 12,124 |
| Followed | 18,219; 52; 35 | 362, 70, 25 | 11,665; 34,865; 12,780 |
| Other | 7,078; 51; 35 | 295, 71, 24 | 41,943; 13,238; 32,768 |
| Worst second | 32,506; 75; 50 | 4,014; 118; 34 | 45,089; 34,079; 32,899 |

- Kafka was 10 to 19 s behind before the first fault, so its figures show overload, and not the cost of a stall.
- Runflat's recovery windows lasted until the end of the run, so the seven seconds without a fault all precede the 7 s stall.
- On the quiet host, both versions alternated between periods of 10 to 15 ms and periods of 20 to 160 ms, also without a fault. [In memory](long-disk-stalls.md#result), the p99 without a fault was 12 to 15. The shared disk is the suspect; no probe ran.

## Three brokers

Runflat was `db001631`. The machine's CPUs waited 0.8, 1.2 and 1.1 s for the host in its rounds, and 6.6, 1.2 and 1.3 s in those of 0.4.0. The nodes injected the stalls themselves.

```sh
bin/runflat bench run --rate 75000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 25s --duration 24s --fault stall,node=1,at=5s,for=7s
bin/runflat bench run --rate 25000 --partitions 300 --cpus 0-31 --skip-read-back --warm-up 25s --duration 12s --fault stall,node=1,at=5s,for=2s
```

| Figure | 75,000/s, 7 s: `db001631` | 0.4.0 | 25,000/s, 2 s: `db001631` | 0.4.0 |
|---|---|---|---|---|
| Broker CPU, µs per message | 55, 55, 59 | 41, 32, 34 | 90, 160, 114 | 81, 76, 73 |
| Whole run: p50 | 8.4, 9.8, 7.1 | 12, 7.7, 7.6 | 5.1, 5.4, 5.2 | 6.0, 5.9, 5.7 |
| p99 | 29, 44, 16 | 84, 55, 42 | 8.7, 9.8, 9.7 | 10.4, 11.5, 10.0 |
| No fault: p50 | 7.2, 8.4, 7.8 | 9.5, 7.3, 7.5 | 5.0, 5.4, 5.2 | 6.0, 5.8, 5.7 |
| p99 | 13.1, 19.5, 17.0 | 25, 28, 21 | 8.5, 9.6, 9.7 | 10.0, 10.7, 9.5 |
| Stall, p99: led | 22, 19, 17 | 126, 65, 146 | 12.5, 11.8, 10.3 | 12.1, 12.7, 12.0 |
| Followed | 21, 21, 18 | 77, 46, 48 | 8.5, 9.6, 9.9 | 10.8, 12.0, 10.8 |
| Worst second | 34, 29, 23 | 188, 106, 258 | 9, 11, 10 | 11, 14, 11 |
| Recovery, p99: led | 33, 47, 13 | 136, 78, 40 | 23, 11.3, 10.3 | 11.9, 13.6, 11.8 |
| Followed | 33, 50, 15 | 133, 73, 41 | 9.3, 10.9, 9.0 | 11.0, 13.0, 9.4 |
| Worst second | 42, 62, 21 | 131, 142, 101 | 14, 11, 9 | 11, 13, 11 |

At 75,000/s the runs ended 12 s after the stall, before the recovery was complete.

## A capped volume

The WAL now commits every 1 ms instead of about every 2.5. That did not raise the latency under a cap of 3,000 writes per second. Each figure is one run; the last three rows are the median second of the busiest broker.

```sh
sudo tools/trace-delay --cpus 0-31 --partitions 300 --skip-read-back --rate 75000 --warm-up 20s --duration 12s --disk-iops 3000 --disk-mib-s 250
```

| Figure | 75,000/s: `db001631` | 0.4.0 | 25,000/s: `db001631` | 0.4.0 |
|---|---|---|---|---|
| p50; p99; maximum | 7; 17; 42 | 8; 26; 58 | 5; 9; 27 | 6; 12; 30 |
| Writes per second | 1,028 | 696 | 878 | 508 |
| Shards' CPU time, ms per second | 1,107 | 933 | 944 | 479 |
| Compilers' CPU time | 485 | 209 | 729 | 197 |

## Replay

```sh
sudo bin/runflat bench run --rate 30000 --partitions 300 --cpus 0-31 --skip-read-back --loop-disks --backlog 3GiB \
  --fault cold-cache,node=brokers,at=0 --replay-at 2s --replay-fetch-size 64KiB --warm-up 16s --duration 10s
```

| Figure | `db001631` | 0.4.0 |
|---|---|---|
| Replay, MiB/s | 243, 414, 381 | 381, 330, 366 |
| Tail meanwhile: p50 | 7.3, 7.2, 8.9 | 11.7, 10.1, 9.2 |
| p99 | 16, 16, 22 | 26, 49, 23 |
| The worse p99 of the two seconds before it | 15, 12, 11 | 23, 12, 12 |
| Broker CPU, µs per message | 114, 103, 128 | 106, 106, 95 |
