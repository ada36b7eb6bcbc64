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
