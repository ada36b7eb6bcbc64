# State of any size, and what a checkpoint costs

All figures come from a shared 32-core machine at a load average of 60 to 90, in single runs. Byte counts and operation counts are
reliable; times are rough.

## Histories in pieces

With 2.65 million producers on a partition, fe0454a wrote a checkpoint record of 276 MB and refused to read more than 256 MiB. With
1.5 million, the snapshot exceeded the transport's 128 MiB and halted the leader.

Raising the limits would have moved the failure and kept a long encoding on the event loop. A history is now captured from copy-on-write
pages and encoded in pieces. A piece has the layout of the whole version 1 history, so one decoder reads both.

| Option for the follower's reset | Result |
|---|---|
| One WAL entry after the last piece | Not built: 150 MB in one entry delays every other log's commit |
| Reset first, then add rows | Not built: a crash leaves a log without its producers |
| Journal each piece, install at the end | Chosen. A checkpoint must then include the pieces received so far |

The first checkpoint writer queued each megabyte as its own task, and two shards interleaved their logs' records. `CrashModelTest` found it.

A directory that the fe0454a jars wrote, with a checkpoint of 275,603,456 bytes, opened with its ID, all 2,650,000 producers and a second log whole.
Each checkpoint still rewrites every history, so a huge one is expensive on a small WAL.

## Readers against writers

| Data | Reader's limit | Finding |
|---|---|---|
| Checkpoint record | Was 256 MiB | Removed. A long record is verified in slices before it is allocated |
| WAL entry | None; it spans frames | Only the reset was unbounded |
| Replication message | 128 MiB | The snapshot was unbounded. A batch has at most 64 MiB |
| Any internal message | 128 MiB | The sender halted. It now closes that connection |
| Metadata entry | 32 MiB, and 96 MiB pending | Each leader stepped down in turn. Now fragments; no snapshot is taken between them |
| Controller snapshot | None; sent in 1 MiB chunks | No change. It is one array, and the metadata's heap limit bounds it |
| Feed to brokers | Was 128 MiB per item | Removed; items were already sent in fragments |
| Group change and snapshot | None; written with at most 4 MiB and in chunks | No change |
| Damaged ranges | 256, enforced by the same method on both sides | No change |

Splitting a metadata entry between records was rejected: a failover between the parts could leave a fenced broker as a leader.

## When may unreadable files go?

"The ISR has other members" is not enough. After a common crash they are unfenced for seconds and may have the same damage. Waiting for
the complete local copy needs the disk twice. The rule is readmission under the new directory ID by a complete leader, without a forced election.

## Checkpoints of uncommitted data

Three brokers with 1,200 MiB disks at 10 MiB/s took 30 MB/s with `acks=0` for 48 s, beside a checked client at 200 records/s.

| | Highest latency of the checked client | Below 1 s again, after the overload |
|---|---|---|
| fe0454a | About 67 s | About 35 s |
| Uncommitted data at most a fifth of the WAL | About 30 s | About 9 s |

Writing uncommitted data only once, to side files, was not built: 768 MiB would still need minutes to drain. The checked client still saw gaps of
about 15 s during the overload.

The debug log showed why. A checkpoint took 27 s, because the WAL's 2 MiB frames got 70% of the disk. The WAL used its last file
15 s before that checkpoint ended, and committed nothing meanwhile. It is now held to its remaining space divided by twice the checkpoint's
duration, and the uncommitted data to one second of that rate. A fixed time in that formula was rejected: it would slow a small, fast volume.

| One run each | Seconds in a row without any acknowledgment | p99; highest latency | Longest gap on one partition | Records that the `acks=0` producer could send |
|---|---|---|---|---|
| Without the rate limit | 8 | 27 s; 30 s | 26 s | 328,000 |
| With it | 1 | 9.2 s; 13 s | 10.7 s | 627,000 |

The latency that remains is queueing in the WAL, which is first in, first out. Two replicas commit a batch, so the third one's backlog is not
bounded by the uncommitted data, and it delays commits once that replica is needed.

## Log buffers

A synthetic run kept 256 MiB live on four threads, with changing sizes, a changing busiest thread and 2,000 long-lived small buffers.

| Allocator | Peak per live byte |
|---|---|
| Netty's default pool | 3.4 reserved, 4.1 resident |
| One arena, chunks of 4 or 2 MiB | 2.2 and 2.7 reserved |
| `malloc` | 3.1 resident |
| `malloc`, trimmed every second | 1.9 resident |
| Addresses per size, `MADV_DONTNEED` above a spare | 1.06 by construction; `PageAllocatorTest` counts the pages |

The guess that per-thread arenas were the whole cause was wrong. The price is a smallest chunk of 4 KiB instead of 2, and page faults when the sizes change.

## Syncing 6,000 segments

At 15,000 records/s on 6,000 partitions and ext4 loop disks, syncing about 5,985 segments took 16 s, paced, and checkpoints followed each other
without a pause. One `syncfs` took 0.08 to 0.5 s. It is used only above 1,024 files, because it also waits for other programs' dirty pages.
The machine was too busy to measure p99.

## WAL compression

| Payload of 1,000 bytes, 20,000 keyed records/s | WAL bytes per byte |
|---|---|
| fe0454a, random | 1.14 |
| Random | 1.14 |
| Binary telemetry | 0.55 |
| JSON telemetry | 0.22 |

With compressed segments, 86 s of JSON wrote 0.23 bytes per byte to the WAL and 0.18 in the background, by the threads' `write_bytes`. Zero-filling
new WAL files added 0.27 in that run; it happens once, up to 1 GiB. The payloads are generated, not recorded.

The first test for incompressible data estimated the entropy. Hexadecimal text passes it, and level 1 then costs 33 µs per 25 KB to halve it,
twice on each replica. The test is now a search for repeated strings in 8 KiB, which costs 7 to 12 µs, with a backoff in the WAL.

The simulator looked for batch IDs in raw blocks and reported compressed batches as not durable. It now decodes zstd frames too.

## Full scale on real processes

At faba951, on a local cluster of three brokers, raw Produce requests wrote one record for each invented producer ID to one partition.

| Heap | Steps | Result |
|---|---|---|
| 512 MiB | 1,000,000 IDs | 677,811 accepted, and the rest refused retriably with a warning. Rows were counted once a second, so that is above the limit of 524,288; each append now counts its row (`burstOfNewProducersStopsAtTheLimit`). Ten new Java producers of another topic wrote 1,000 records in 0.5 s |
| 3 GiB | 2,650,000 IDs, a checkpoint of 339 MB, and a clean restart | Serving after 6 s. All records of both topics were read, and 203,847 retries got their original offsets |
| 3 GiB | Then a log start of 2,600,000, and a wiped follower | It led after 8 s and gave the same answers, also after a restart from its own checkpoint |

Two more runs of the overloaded disks at faba951, each on its own machine, had a p99 of 10.0 and 10.6 s, at most 2 s without any
acknowledgment, and gaps of up to 7.9 and 8.5 s on one partition.

## 6,000 busy replicas on separate machines

Three brokers were pinned to 2 cores and sized for 8 GiB, on uncapped disks. One load shard ran on five other cores of each broker's machine, and one beside the controller.

```sh
bin/runflat bench run --bootstrap-server broker1:9092 --partitions 6000 --rate 50000 --zipf-exponent 0 --groups 1 \
  --group-members 1 --producers 2 --shards 4 --shard "$INDEX" --warm-up 28s --duration 35s --start-at "$START"
```

| Build, one run per row | p50 ms | p99 ms of the four load shards | Client retries | Demoted |
|---|---|---|---|---|
| fe0454a | 42 to 48 | 198 to 243 | 0 | |
| faba951 | 43 to 48 | 389 to 995 | 1,764 | No |
| faba951 | 30 to 34 | 297 to 391 | 374 | No |
| Before 62789d5, `num.shards=2` | 46 to 50 | 285 to 330 | 1,222 | No |
| The same, one shard | 181 to 240 | 5,079 to 6,062 | 5,186 | Yes |
| One shard, huge pages and `NewSize=8m` | 89 to 103 | 1,507 to 2,458 | 4,613 | Yes |
| 36ad922, one shard, and no demotion that would saturate the others | 73 to 86 | 553 to 840 | 3 | No |

The target of 50 ms is missed, and the p99 is above that of fe0454a. Every producer's network thread used 78 to 95% of a core, so these figures include the
clients. A separate client at 500 records/s had a p99 of 148 ms beside the first row and 184 ms beside the last.

In an earlier run with one load machine, a checkpoint started every 7 s. It took 5 s to write about 4,500 segments and under 0.2 s to sync them. Its cost is
therefore no longer in the syncs. Most of a shard's samples were in appends, and an eighth in the leaders' ticks.

A broker whose links were 25 ms slower was demoted, and the other two saturated. That explains most retries with one shard. It led to the rule that a moderate
delay demotes no broker whose load the others cannot take, and to a default of at least two shards. The retries with two shards are not explained.
