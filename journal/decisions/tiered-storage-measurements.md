# Tiered storage: measurements during the work on 0.4.0

Brokers, store and clients shared three cores, which other work also used. Cells give the range of three alternating runs.
`tools/s3-server DIR --get-delay-ms 30` starts the store. `kafka-consumer-perf-test.sh` replayed 1 GB from one broker, in MB/s:

| Source | 1 partition | 8 partitions |
|---|---|---|
| The broker's disk | 133 to 202 | 244 to 299 |
| MinIO, 30 ms per GET | 224 to 298 | 251 to 329 |
| SeaweedFS, 30 ms per GET. With 8 partitions it used 7 CPU seconds per GB | 164 to 262 | 175 to 210 |
| Kafka 4.4 with a minimal S3 plugin and that delay, measured earlier on two cores | 19 to 26 | 88 to 112 |
| The same with a prefetch of 16 MiB | 116 to 175 | 228 to 276 |

A remote replay read nothing from the disk, and took about as much broker CPU as a local one.

| `bench run` with three brokers | Untiered | Tiered |
|---|---|---|
| Broker CPU per message, `--rate 15000 --partitions 30 --warm-up 30s --duration 66s` | 54 to 72 µs | 63 to 77 µs: 7 to 17% more in each pair |
| Tail p99 of that load | 37 to 70 ms | 58 to 137 ms |
| Tail p99, `--rate 2000 --partitions 1 --groups 1 --backlog 1GiB --replay-at 8s` | 11 to 14 ms | 15 to 19 ms |
| The same during its replay | 15 to 22 ms | 26 to 41 ms |

So the goal that a replay raises the p99 by at most 20% was missed here. No run had the store on cores of its own.

`tools/tiering-benchmark moves --partitions 120 --rate 2000 --controllers 1 --producers 1 --groups 1 --warm-up 25s --backlog SIZE` ran once per size, on four brokers. The time does not depend on the
retained bytes. **The goal of a p99 of 50 ms was missed**, on cores that missed it without a move too.

| Range of three operations | 0.2 GiB retained | 4.1 GiB retained |
|---|---|---|
| Drain a broker | 8.8 to 12.5 s | 7.4 to 14.4 s |
| Its p99, and that outside any operation | 47 to 143 ms, 70 ms | 36 to 251 ms, 55 ms |
| Kill and wipe a broker, until it is in sync and leads again | 12.8 to 20.0 s | 13.4 to 14.6 s |
| Its p99 on the most affected partitions | 365 to 1,180 ms | 387 to 598 ms |

| One run, 5,000 records a second | Result |
|---|---|
| `outage`: the store is paused and later killed, for 20 s each | No client error. p99 of 36 and 35 ms, and of 64 ms in the catch-up |
| `full-disk --disk-size 384MiB --step-seconds 80` | Writes stopped, and resumed within 4 s of the store's return. No record was lost or duplicated |

At ten times the retained bytes (1,000 MiB), a restarted broker had 16.4 MB of live heap instead of 15.9 MB, and started as fast.
