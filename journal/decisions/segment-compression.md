# Compressing segments

## Problem

Keyed traffic has one or two records per batch, so client compression leaves most of the redundancy: 221 MB of JSON telemetry became 77 MB.

## Design

- A block is a third kind of record in a segment, beside batches and references, so plain and compressed data mix in one file and the index is unchanged.
- A block has one leader epoch and unsalted checksums. That lets a peer check it against its epoch history and store it without decompressing it.
- The block size is the index interval, 128 KiB. Blocks end before they would exceed it, so eight fill a read-ahead of 1 MiB.
- With many readers the read-ahead falls below one block. Caching the whole block would evict other readers' windows, so a read may stop inside a
  block, and the next one decompresses it again.
- The file read and its cost in the background budget are scaled by the segment's compression ratio.
- Batches are always gathered before the compressibility test. Testing each run in place would save the copy, but the copy and the test together cost
  only 0.19 to 0.25 µs of CPU per KiB of hexadecimal payload (a loop over 64 MiB, on a busy machine), against about 48 µs per message.

## Numbers

One broker, 100 partitions, 207,550 records of 1,000 bytes, single runs. The client-zstd column is the size of the batches, which Kafka stores unchanged; Kafka was not run.

| Payload | Batches | Client zstd | Segment files | Client zstd, segment files |
|---|---|---|---|---|
| JSON | 221.3 MB | 77.4 MB | 32.9 MB | 76.4 MB |
| Binary | 221.5 MB | 110.3 MB | 100.5 MB | 110.4 MB |

## What went wrong

- My first test was the collision probability of 512 sampled bytes. Hexadecimal text passes it and would cost the full zstd time for a factor of two. The test now looks
  for repeated strings in a sample.
- Several tests corrupted a fixed file position or measured throttles with payloads of one repeated character. They now use random text. Even random payloads of 140 bytes
  compress by over an eighth, because of their batch headers.

## Compression on saturated cores

Producing 500 MB of JSON to brokers of one core took 2.6 to 3.5 s, against 1.2 to 1.7 s on fe0454a. Compression had 17 to 21% of the samples, most of them on the
background thread: a frame that is compressed cannot be referenced, so its batches were compressed again for their segments. The WAL's own suspension began only after a window in
which compression took half of that thread's time, which a thread with a third of a core seldom reaches, and it ended every 2 s.

| Option | Verdict |
|---|---|
| Skip a frame whose compression would delay the commit by over 1 ms | Not built. Frames shrink as the thread gets faster, so it would still spend its whole share of the core |
| A low priority for the background thread | Not built. It would also starve uncompressed flushes, and the directory would be degraded |
| A fixed share of the cores | Not built. It lowers the highest rate by that share |
| Suspend both passes while the process would saturate its cores with them (chosen) | If the disk is the limit, cores are idle, so the two cases exclude each other except during compilation |

The estimate adds the skipped bytes at the last measured cost, because otherwise each suspension would remove its own reason. A disk that is slower than the compressor
overrides it for 0.2 s, which doubles with each relapse. The first version used a fixed 10 s and also counted any wait for a WAL file. Every new directory waits for its first file, so
that forced compression for the first 10 s. Cores that other processes saturate are not detected.

| `bench operations --broker-cores 1 --operations java-none`, cumulative; two runs each | Seconds | fe0454a in the same sitting |
|---|---|---|
| 43dbb9b | 2.6, 3.5 | 1.2, 1.7 |
| The new policy | 2.5, 2.5 | 1.6, 1.5 |
| Freed pages stay resident | 2.0, 1.9 | 1.4, 1.7 |
| All changes; three runs | 2.6, 2.4, 2.3 | 1.7, 1.7, 1.8 |
| The same with 3 GB (`--scale 600`) | 10.1, 10.8, 10.4 | 9.3, 10.5, 10.4 |
| The same with 500 MB that the client compresses (`java-lz4`); median | 1.4 | 1.2 |

The guess that compression was the whole regression was wrong. With it at 0.7% of the samples, page faults had 973 samples against fe0454a's 52. The warm-up's topic had been deleted,
and the allocator had returned its pages. It now keeps them up to the budget, which the tail cache would fill anyway.

**A load of 500 MB is still 25 to 40% slower than on fe0454a, and one of 3 GB is not.** The short one runs in the JVM's first seconds, when the optimizing compiler has over a third of the core. The control
thread, which now probes the peers, has 6 to 8% of the samples against 1 to 1.5%. Data that the broker does not compress shows a gap of 20% too.

### The WAL's level

The WAL thread compresses before it commits. One thread on 64 MiB of generated records with batch headers, in blocks of 128 KiB, best of three:

| Codec | JSON: size, MB/s | Binary: size, MB/s |
|---|---|---|
| zstd 1 (segments) | 0.167, 435 | 0.476, 253 |
| zstd -1 | 0.217, 499 | 0.507, 280 |
| zstd -2 (WAL) | 0.222, 614 | 0.534, 315 |
| zstd -4 | 0.262, 717 | 0.630, 402 |
| LZ4 | 0.282, 635 | 0.618, 407 |

### Incompressible data

With 6,000 logs and flushes of about 70 KB, sampling had 1.9 to 2.2% of the samples, and gathering the batches about as much. A log whose flushes do not shrink now skips both
in up to seven flushes of eight. At 30,000 random messages/s on 300 partitions, all compression code then had 1.6% of a broker's samples, in a profile that still included each log's first flushes.

### Cold replay

One broker of 2 cores with `storage.memory.bytes=268435456`, on a volume capped at 125 MiB/s and 3,000 IOPS. The clients ran on six other cores. The builds alternated.

```sh
bin/runflat bench run --bootstrap-server broker1:9092 --replication-factor 1 --partitions 100 --payload json --rate 2000 --groups 1 \
  --backlog 3GiB --warm-up 15s --replay-at 1s --replay-consumers 4 --duration 35s --skip-read-back
```

| Build | Replay, MiB/s | Tail p99 meanwhile, ms | Segment files, MiB |
|---|---|---|---|
| fe0454a | 123, 124, 124 | 12, 11, 11 | 3,202 to 3,218 |
| Compressed | 365, 394, 378 | 21, 17, 18 | 528 to 541 |

The disk then delivers half of its cap, so it is no longer the limit. Whether the broker or the consumers are was not measured.

## Rates

All runs had three brokers and no violation. The idle machine and the busy one had 32 cores, and the brokers had 2 each.

### JSON on a capped volume

```sh
sudo bin/runflat bench run --cpus 0-31 --loop-disks --payload json --rate 75000 --warm-up 30s --duration 30s --skip-read-back \
  --fault throttle,node=brokers,at=0s,for=30s,rate=125MiB
```

On the idle machine, 28a25478 had a p99 of 20.7, 18.7 and 20.6 ms, at 48 to 52 µs of CPU per message. The cap covers bandwidth only, and starts after the warm-up. The 0.64 to 0.71 disk bytes per byte
include the first zero-filling of the WAL, which is up to 0.26 in so short a run. On separate machines of 3 cores, the network and the hosts' load held the p99 at 0.7 s or more.

### JSON at 150,000/s

```sh
sudo bin/runflat bench run --cpus 12-31 --controllers 1 --loop-disks --disk-size 9GiB --payload json --rate 150000 --warm-up 40s --duration 300s \
  --skip-read-back --producer-property batch.size=131072 --topic-property retention.ms=30000 --topic-property segment.ms=10000
```

**On an idle machine the rate is sustained, but with a p99 of 2.3 s.** That is the last row, which had `--cpus 0-31` and three controllers. Its p99 per second fell below 130 ms in the last minute.
In the other rows, builds and tests ran on the same cores and disk.

| Build | Seconds | Load average | Messages/s | p99, s | Disk bytes per byte | CPU µs |
|---|---|---|---|---|---|---|
| 39b0ea62 | 300 | 34 to 54 | 131,673 | 54 | 0.49 | 31 |
| 39b0ea62 | 300 | 14 to 35 | 152,677 | 26; 0.07 to 0.4 in the last 50 s | 0.66 | 28 |
| 39b0ea62 | 40 | 34 | 149,671 | 7 | 0.50 | 31 |
| 43dbb9b | 40 | 26 | 139,003 | 16 | 0.98 | 27 |
| 7286e698 | 300 | Idle | 150,191 | 2.3 | 0.95 | 31 |

At 30 µs a broker needs three quarters of its two cores, so other work on them is the likely limit. The common disk, at 220 to 300 MB/s, was also near its sustained rate.

### Bulk beside Kafka

```sh
sudo bin/runflat bench compare --systems runflat,kafka --scenarios healthy --workload bulk --rate 200000 --warm-up 26s --skip-read-back --cpus 0-31
```

| Set-up | System | Messages/s | p99 ms | CPU µs |
|---|---|---|---|---|
| Idle machine, one disk | 28a25478 | 181,602; 108,080; 104,410 | 11,076; 28,312; 30,147 | 12.3 to 12.6 |
| | Kafka 4.4 | 194,824; 198,513; 198,771 | 17,170; 340; 913 | 17.9 to 23.8 |
| Busy machine, 150,000/s, `--dir /dev/shm --cpus 12-31 --warm-up 30s` | 39b0ea62 | | 60; 36 | 18.5; 20.8 |
| | Kafka 4.4 | | 16,253; 4,162 | 29.5; 28.7 |

**Runflat is behind on the common disk.** Three copies at 105,000/s are about 350 MB/s, which is [that disk's synced rate](cpu-per-message.md#the-disk-is-the-limit) after its first 13 GB. For five seconds of one run the
p99 was 16 to 21 ms. Kafka acknowledges from the page cache. The batches are already written once, so only acknowledging without a sync would close the gap.
On separate machines of 4 cores, Runflat carried about 150,000/s and Kafka about 80,000/s in one run each, and both fell behind.

### Large records and librdkafka

```sh
bin/runflat bench operations --cpus 0-7 --broker-cores 1 --operations java-none,java-1mb,kcat-none,kcat-1mb \
  --systems runflat,baseline,kafka --baseline-launcher "$PWD/../old/bin/runflat"
```

| Seconds on an 8-core machine: median (range) of three | 83bf884d | fe0454a | Kafka 4.4 |
|---|---|---|---|
| Java, 1 KB, produce | 2.20 (2.04-2.20) | 1.74 (1.42-1.93) | 6.61 (6.34-6.74) |
| Java, 1 KB, consume | 0.33 (0.26-0.38) | 0.26 (0.25-0.31) | 0.36 (0.33-0.38) |
| Java, 1 MB, produce | 1.82 (1.77-1.84) | 1.58 (1.42-1.71) | 5.95 (5.95-6.60) |
| Java, 1 MB, consume | 0.23 (0.21-0.24) | 0.24 (0.19-0.25) | 0.27 (0.23-0.27) |
| kcat, 1 KB, produce | 1.12 (1.04-1.30) | 0.90 (0.90-0.91) | 4.85 (4.57-5.39) |
| kcat, 1 KB, consume | 2.58 (1.78-2.91) | 2.11 (1.41-2.57) | 2.79 (2.77-3.20) |
| kcat, 1 MB, produce | 1.71 (1.53-1.99) | 1.79 (1.67-2.29) | 3.19 (2.82-4.55) |
| kcat, 1 MB, consume | 0.69 (0.68-1.30) | 0.35 (0.32-0.77) | 0.35 (0.34-0.59) |

Kafka's writes [fill a new page cache](latency-budget.md#large-batches), which is slow on these machines, so the lead in producing is overstated. While kcat consumes, brokers use at most a quarter of their cores, and
Runflat about as much as Kafka, so the client sets the rate. Its 1 MB case is **slower than on Kafka**, and the cause was not isolated. A trace showed a pause of 0.1 s inside the client, and 0.26 s in a new cluster's first group requests.
