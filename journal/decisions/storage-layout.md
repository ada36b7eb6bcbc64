# Storage layout

## Problem

One broker stores 75 MB/s for 300 replicas, mostly in one-record batches, and every acknowledgment needs a sync. A volume
capped at 3,000 IOPS does 333 buffered appends with `fdatasync` per second, and 1,400 synced overwrites. A sync per
partition per commit is out of reach by two orders of magnitude, so all partitions share one pre-written WAL. The open
questions were what happens behind it. The alternatives below were rejected by arithmetic, not built, unless a
measurement is given.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a batch reach the WAL thread? | The entry refers to the range in the log's chunk | A staging copy doubles the memory of a stall: 600 MB instead of 300 MB for 4 s |
| When are segments synced? | At checkpoints only, every 400 MB of WAL. Flushing frees memory without a sync | A sync per flush: about 110 flushes/s at 9 operations each is a third of the IOPS cap |
| Slow partitions | Under 32 KiB, the data is copied into the checkpoint | A write and a sync each: 6,000 of them take 18 s at 333/s, and checkpoints are 5 s apart |
| Where is the checkpoint? | Its own file; each log is captured at its own time, and versions decide what replays | Snapshots inside the WAL: 31 MB of producer state would delay commits, and a full WAL could not free itself |
| Segment framing | Plain batches. Base offset and epoch are verified by continuity and by the epoch history | Checksummed extents: a partial repair cannot complete an extent, and repacked extents may not fit |
| Last partial block of a run | Padding, 2 KiB per run on average | Rewriting it lets a torn write damage synced data; keeping it in memory pins the batch that straddles it |
| Index | Fixed slots with a checksum each, never synced, not cached | A synced index doubles the syncs of a checkpoint |
| Appending after a restart | A new segment | Beyond the checkpointed end, the old file and its index hold obsolete data |
| Open files | Opened per operation | A cache saves one `open` per read or write of at least 16 KiB, and needs eviction and reference counts |
| Producer rollback | An undo record of 40 bytes per uncommitted batch | A second table for committed state doubles the hash lookups per batch |

The cost is that each byte is written twice. A segment is only a descriptor and a file of plain batches, so a later
write-once path can write a large run to its segment and log just the descriptor.

## Measurements

Storage alone, one shard, the defaults for 4 GiB, skewed partitions, open loop; latency is from the intended append time to
durable. The 32-core machine had a load average above 40 from other work, and its disk gave `dd` between 197 and 619 MB/s
of synced writes, so these figures only show the order of magnitude. The CPU of the shard includes the generator.

| Load | Result |
|---|---|
| 75,000 batches/s of 1 KB, 300 logs, three runs | p50 1.8 to 3.6 ms, p99 11 to 24 ms; shard 38 to 41% of a core, WAL 20 to 22%, background 18 to 20% |
| Opening after those runs were killed | 2.1 to 2.3 s |
| The same load with 4 KiB fetches over all 300 logs, three runs | 654, 701 and 39 MB/s of replay; p99 32, 19 and 170 ms. In the slow run a slow commit had throttled the reads |
| 250 MB/s in 100 KB batches, `dd` at 619 MB/s | p99 9 ms |
| The same, `dd` at 404 and 197 MB/s | Cannot keep up: degraded, appends refused, memory stays at the budget |
| 75,000 batches/s over 6,000 logs, one run at load average 88 | p99 152 ms; opening after a kill took 7.7 s, because checkpoints lagged and replay had to flush |
| 6,000 idle logs | 1.2% of a core |

Disk bytes per stored byte were 2.0 to 2.1 once the WAL files existed, and up to 2.8 while they were being zero-filled.
Netty's pooled allocator held up to 1.46 GB for a budget of 1.07 GB after a recovery.

## What failed

- **The WAL file count was in the checkpoint.** Deleting a file that was newer than the checkpoint looked like the end of the
  WAL, and lost synced data under the old ID. The identity file now counts each file before its first use.
- **The read limit oscillated.** It was 70% of the peak of the last two windows, so under continuous slow commits it
  alternated between two rates and never fell. Each reduction now starts from the current limit.
- **Repair needed the first batch of the corrupt range.** The cluster simulator found ranges that start below every
  replica's log start, which stayed unreadable. The replica now adopts the peer's start offset and spans the gap with an
  empty batch.
- **Eight spare WAL files were too few.** At 250 MB/s from an empty directory, the writer found no free file 58 times in
  13 s, because zero-filling alternated with 4 MiB flushes. The spare count now grows with the live count, and a file that
  is urgently needed is written in one task: 0 to 3 times in 10 s.
- **A WAL backlog counted as pressure to flush,** which takes bandwidth from the WAL. It no longer does. The noise of the
  disk hid the effect of this change.
- **A test reused its random seed across a restart,** two segments got the same ID, and one replaced the other in the list.
  The list now checks that its segments are consecutive.

## Can the crash test fail?

Ten safety measures were removed in turn: the segment sync, the segment directory sync, `O_DSYNC`, the checkpoint sync,
the checkpoint's directory sync, the WAL sync in recovery, the limit on the durable position after a truncation, deletion
only after its WAL entry, the new segment after a restart, and the end of entry coalescing at a checkpoint capture. The 40
default seeds caught the first nine. The last survived 600 seeds, because operations never fell between two tasks of one
loop turn. The test now interleaves them, and catches it.

## Not measured

The scheduler's constants were tested only against a model of a capped volume. If thousands of partitions are all busy,
each checkpoint syncs them all, which a volume with 3,000 IOPS cannot sustain.

## Writing large batches once

The first version wrote 2.25 to 2.45 disk bytes per stored byte. On the rig, 200,000 bulk messages/s and 150,000 keyed messages/s
both held a p99 of about 20 ms for 22 to 28 s and then rose to seconds, when the deferred segment writes exhausted the disk that
the three brokers share.

WAL files that are mostly large batches are now kept, and segments refer to them. At 100,000 bulk messages/s, one 30 s run each
gave 2.33 bytes per stored byte before and 1.22 after. Keyed traffic is unchanged at about 2.4, because a reference costs one
disk operation per batch on replay. The other candidate, writing large runs straight to their segments, was not built. The tag
`first-version` has the write-twice layout.

## The layouts compared

`StorageBenchmark` on 4-core virtual machines: 300 skewed logs, 20 s of appends to a new directory, a halt, then recovery and
cold replay. Keyed batches have 1,070 bytes and bulk batches 80,000. Each cell has three runs or their range. "Once" for keyed
traffic is the other extreme: the WAL is the store for every batch (`experiments/storage-layouts`).

| Disk | Load | Layout | Written per stored byte | p50 ms | p99 ms | Recovery s | Replay of one log, MB/s | Of all logs, MB/s |
|---|---|---|---|---|---|---|---|---|
| Fast | Keyed, 80 MB/s | **Twice** | 2.63 | 1.4 to 1.5 | 30, 26, 25 | 1.3 to 1.5 | 350 to 413 | 648 to 771 |
| Fast | Keyed, 80 MB/s | Once | 1.24 | 3.6 to 4.3 | 48, 30, 28 | 1.3 to 1.6 | 11 to 13 | 23 to 30 |
| Fast | Bulk, 150 MB/s | Twice | 2.35 | 1.3 | 37, 31, 8 | 1.2 to 1.4 | 462 to 556 | 683 to 747 |
| Fast | Bulk, 150 MB/s | **Once** | 1.10 | 3.4 to 3.7 | 63, 41, 21 | 1.3 | 217 to 303 | 448 to 525 |
| 125 MiB/s, 3,000 IOPS | Keyed, 75 MB/s | **Twice** | 3.0 | 2,647 to 2,710 | 13,559, 11,873, 12,915 | 7.3 to 7.4 | 136 to 148 | 131 |
| 125 MiB/s, 3,000 IOPS | Keyed, 75 MB/s | Once | 1.25 | 5.1 to 6.6 | 53, 312, 67 | 2.6 to 2.8 | 2.4 to 2.7 | 6.6 to 7.6 |
| 125 MiB/s, 3,000 IOPS | Bulk, 75 MB/s | Twice | 2.9 to 3.1 | 2,136 to 2,347 | 14,057, 11,501, 13,574 | 7.1 to 11.0 | 124 to 139 | 94 to 95 |
| 125 MiB/s, 3,000 IOPS | Bulk, 75 MB/s | **Once** | 1.18 | 4.2 to 9.9 | 81, 13, 15 | 2.4 to 3.8 | 116 to 159 | 101 to 105 |

The product's layout is in bold. The write-twice rows include zero-filling the 1 GiB WAL, which happens once per directory.
Without it they wrote about 2.0 bytes per stored byte. That also explains most of the 2.4 to 2.5 that short runs of the rig report.

- **Bulk is written once.** That halves the disk traffic and holds the peak on the capped volume. It costs 2 ms of commit latency,
  and on a fast disk half of the replay rate of one log, because references are read one at a time.
- **Keyed stays written twice.** Writing it once holds the peak on the capped volume, and on the rig it carried 150,000 messages/s
  at 1.22 bytes per byte with a p99 of 41 ms (one 14 s run). But a replay then costs a disk operation per batch. At 7 MB/s, a
  consumer or a follower that has left the tail cache never catches up with 75 MB/s.
- **Sorting only when the disk is idle** has that replay rate for the whole of a peak, which is when followers fall behind. It was
  not built.
- **Logging on two of three replicas** would write 1.67 bytes per byte, or 134 MB/s at the peak, which still exceeds the cap. It
  would also make one stalled disk delay commits. It was not built.

So keyed traffic at the peak needs a volume of about 250 MiB/s.

The first bulk runs on the fast disk had a p99 of 1 to 2 s in both layouts, although plain synced writes at the same rate took at
most 5 ms. The benchmark gave storage Netty's adaptive allocator, and the product uses the pooled one. With that the delay was
gone. The capped rows are from before this correction.
