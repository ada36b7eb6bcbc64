# Disk bytes per stored byte

**Problem.** Three brokers were overloaded at 150,000 keyed messages/s while half of their cores were idle. The goals are at most 1.3 disk bytes per stored byte, and 75,000 incompressible
messages/s on a volume of 125 MiB/s. [Deferred writes](deferred-writes.md) later met both during a peak. This page has the cause, one fix, and a design whose disk traffic is measured.

## The disk is the limit

Three brokers of 2 cores shared one virtual disk, or a tmpfs. The runs alternated. Other work used the same machine and disk, and the generator was near its limit with 3 cores.

```sh
bin/runflat bench run --rate 150000 --partitions 300 --groups 1 --controllers 1 --cpus 22-31 --warm-up 16s --duration 20s --skip-read-back --dir DIRECTORY
```

| Data on | p99 ms | Messages/s | CPU µs per message | The disk's highest MiB/s |
|---|---|---|---|---|
| The disk | 5,145; 12,583; 16,450 | 151,284; 143,740; 141,899 | 21; 17; 19 | 1,258; 1,349; 1,303 |
| tmpfs | 46; 39; 201 | 150,068; 149,992; 151,230 | 26; 24; 25 | |

Writing twice needs 150,000 × 3 × 2.15 KB = 920 MiB/s. The disk got 35,400 to 41,700 MiB in each run, with the other work, where two writes of its 4.8 M messages are 29,600. So the steady load takes
about 70% of the disk's best second, and creating the WAL takes the rest.

## Fixed: zeros on a saturated disk

A late checkpoint lets the WAL grow from 1 to 4 GiB, and each new file was zero-filled ahead of the flushes. That made the checkpoint later still. Those files are now sparse.

All further figures are from `StorageBenchmark`: 300 skewed logs, batches of 1,070 bytes, 40 s of load on a new directory, and cgroup limits of 125 MiB/s and 3,000 IOPS in each direction.
The machine was busy, so trust the bytes more than the latency. The benchmark had repeated one batch, which compression reduced to 5%; its batches now differ.

| Batches/s | Files beyond 1 GiB | Written per stored byte | Seconds for the load | p99 ms |
|---|---|---|---|---|
| 50,000 | Zero-filled | 2.76 to 2.79 | 44 to 45 | 4,152; 3,981; 4,427 |
| 50,000 | **Sparse** | 2.54 to 2.55 | 41 | 647; 813; 701 |
| 75,000 | Zero-filled | 3.04, 3.06 | 74, 74 | 36,324; 35,343 |
| 75,000 | **Sparse** | 2.57 to 2.58 | 62 to 64 | 24,652; 26,262; 23,851 |

The first GiB is still zero-filled, which is 0.5 and 0.33 of these ratios. Sparse files there would put every new broker's first commits 4 ms apart.

With sparse files, the three brokers at 150,000/s had a p99 of 1,253, 14,746 and 4,145 ms. These runs did not alternate with the others, and the disk was shared, so they show only that it remains the limit.

## Layouts

A record must be on two disks within milliseconds, which interleaves the partitions. A replay needs them sorted. One replica cannot have both for one write, but **a partition's replicas need not
have the same layout**: commits need two interleaved copies, and consumers need one sorted copy. The [prototype](../../experiments/storage-layouts/README.md#layouts-by-role) gives a third of the logs
a leader's traffic. Each row has 75,000 batches/s and precedes the sparse files.

| Leader | Followers | Runs | Written per stored byte, second half | Sustained | p99 ms | Replay of the leaders' logs, MB/s | Of the followers' |
|---|---|---|---|---|---|---|---|
| WAL and segments (today) | The same | 2 | 2.4 with zeros; 2.0 by arithmetic | No | 35,343 to 36,324 | 121 to 122 | 111 to 112 |
| Segments | WAL and segments | 2 | 2.3 with zeros; 1.7 by arithmetic | No | 10,381 to 10,407 | No result in 3 s | 146 to 153 |
| WAL | WAL | 1 | 1.11 | Yes | 62 | 3 | No result in 3 s |
| **Segments** | **WAL** | 2 | **1.07 to 1.08** | **Yes** | 50; 279 | **104 to 108** | 5 |

Replays ran without live load. At the peak, only 131 − 87 = 44 MB/s would be left for them on a volume with one limit for both directions.

Rejected by arithmetic: several WALs, each for a group of partitions. 3,000 IOPS allow about eight, so a replay of one partition would read 37 times its bytes.

## The design

Use the last row, and only while a directory is short of bandwidth, which `BackgroundBudget` already reports as `write_backlog`. Otherwise today's layout is better in latency and in replay.

1. **A leader writes only segments.** This is a [bypass](wal-bypass.md) whose unjournaled chunks are flushed instead of dropped, so the commit rule is unchanged. A checkpoint makes them durable, and must
   count their bytes. Its image needs no skip. An earlier catch-up writes a skip although the running log holds the range, and a crash then backfills at most one checkpoint interval.
2. **A slow follower's disk must stay hidden.** If a batch is uncommitted after about four times the usual wait, the leader catches its journal up and ends the bypass. Until then a commit waits for the slower
   of two followers. Measure that against quorum commit's p99 before choosing the threshold.
3. **A follower keeps its WAL files,** as it does for large batches, whatever the batch size. References cost 61 bytes per batch. `Segment.sharedBytes` and the copy files round each batch up to 4 KiB,
   which would overstate these four times; that needs a new format version.
4. **A sorter** replaces the references once there is bandwidth, oldest first. It must scan each shared file once for all logs, with about 1 MiB of buffer per log, and publish through `ReplacementWriter`.
   Following references costs one operation per batch: 3 MB/s. The scrub needs the same scan.
5. **A leader whose history is unsorted** reads from a sorted peer through `ReplicaReader`, and elections should prefer sorted replicas.

Build 4 first, since 3 is unusable without it, and then 3, 1 and 2. Steps 1 and 2 alone give 1.7, or 136 MB/s, which still exceeds the volume.

**What it costs.** An hour at the peak leaves 193 GB unsorted per broker, and sorting reads and writes that once more. That takes 1.6 hours at 40% of the peak load, and 3.1 at 60%. Over a day the disk
therefore still gets two writes per follower byte: the design moves them out of the peak. While a leader is down, its partitions' unsorted history replays at 5 MB/s per broker, and so does the
rebuild of that range. A volume of 250 MiB/s has none of these costs.

It is not built, because steps 2 to 4 change the commit latency, a stored format and the scrub together.
