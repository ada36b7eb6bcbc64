# Soak

## Method

Three controllers, three brokers and the generator shared one 8-core virtual machine for an hour. Memory, open files, threads and
disk use were sampled once a minute, and the heap came from the collector's log.

```sh
bin/runflat bench run --rate 40000 --duration 3600s --warm-up 30s --random-faults 2 --fault-kinds pause,stall,stall-all,throttle,full \
  --churn-topics 1 --topic-property retention.ms=40000 --topic-property segment.ms=10000
```

A restart hides a leak, so one run had only those faults, which keep every process alive. Two more had all kinds.

## First series, before commit 1cfec3f

| Run | Acknowledged | Result |
|---|---|---|
| Keyed, no restarts, first attempt | Stopped after 13 minutes | `UNAVAILABLE`: the relapse period, below |
| Keyed, no restarts, after that fix | 144,902,996 | Passed, with 3,468 topics recreated |
| Keyed, all faults, about 125 restarts | 144,902,996 | No record violation; the churn failed, below |
| Bulk at 50,000/s, all faults, about 145 restarts | 181,128,748 | The same |

The run that passed, as the highest value of any node in each 10 minutes:

| Minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Broker anonymous memory, MiB | 1,724 | 2,136 | 2,303 | 2,447 | 2,474 | 2,481 |
| Broker open files | 116 | 108 | 109 | 108 | 109 | 109 |
| Broker disk, MiB | 3,199 | 3,737 | 3,824 | 3,886 | 3,601 | 3,092 |
| Controller anonymous memory, MiB | 246 | 248 | 303 | 314 | 317 | 317 |
| Controller open files | 92 | 94 | 92 | 94 | 95 | 94 |

- **A broker's memory levels off only after half an hour.** Promoted garbage fills the heap to about 800 MiB between marking cycles.
  The lowest heap per quarter of an hour was 81 to 122 MiB, and once 212. A full collection in the first attempt left 31 MiB.
- **A controller's heap rose throughout**, from 21 to 70 MiB after young collections. In a separate run, 3,255 recreations raised its live
  heap from 15 to 25 MB, with 9,755 Ratis log entries cached. That cache is limited by segment, but no run was long enough to show it level off.
- The bulk run filled the machine's disk with the saved copies of `old-disk`. Brokers refused writes for seconds at a time and
  recovered through retention; no send failed.

### Faults found

**A healthy disk stayed degraded for 81 s.** It had stalled repeatedly, and each relapse doubled the healthy period, up to 160 s.
Meanwhile its partitions had two copies. The first guess was the catch-up's share of the event loop, but counters showed about 50 MB/s
per shard in the first seconds of a catch-up that soon finished. The period now ends at 30 s. Letting replicas catch up during it would be better, and is untried.

**The churn raced with automatic topic creation.** Its own producer recreated the topic with one partition, and a send to another
partition timed out. The generator now adds the missing partitions. Three one-minute runs had 24 such creations and no failed send.

## Second series

The nodes also ran with `-XX:NativeMemoryTracking=summary`, whose category *Other* is the off-heap memory below. A class histogram
every five minutes gave the live heap. It forces a full collection, and the machine's cores were saturated, so these runs do not
measure latency. Keyed runs had 40,000 messages/s and bulk runs 50,000.

| Commit | Workload, seed | Minutes | Restarts | Acknowledged | Recreations | Result |
|---|---|---|---|---|---|---|
| ce2962d | Keyed, 11 | 60 | 163 | 144,902,996 | 3,549 | Passed |
| c0b37fc | Keyed, 12 | 60 | 0 | 144,902,996 | 3,236 | No violation, but **off-heap memory leaked** |
| 911c9b1 | Bulk, 13 | 60 | 163 | 181,128,748 | 3,318 | No violation, but one broker process reached 1,799 MiB off-heap |
| 6824530 | Keyed, 14 | 12 | 26 | | | Interrupted without a verdict, to test newer code |
| 888baa5 | Keyed, 12 | 34 | 0 | 82,502,996 | 1,839 | Passed |
| 888baa5 | Bulk, 13 | 9 | 0 | 28,128,748 | 499 | Passed, with at most 1,328 MiB off-heap |
| 2ad6d1b | Keyed, 14 | 35 | 76 | 84,902,996 | 1,901 | Passed |

No send failed. The only client errors were retriable failures of offset commits, 176 to 270 in an hour. In all these runs, `old-disk`
deleted its copy after restoring it, and the machine's disk did not fill. The highest value of any node in each 10 minutes:

| Run | Minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|---|
| c0b37fc | Broker live heap, MiB | 34 | 34 | 34 | 34 | 34 | 35 |
| | Broker off-heap, MiB | 1,146 | 1,287 | 1,329 | 1,385 | 1,422 | 1,445 |
| | Broker open files | 114 | 110 | 109 | 107 | 109 | 109 |
| | Broker disk, MiB | 3,724 | 3,452 | 3,479 | 3,621 | 3,654 | 3,246 |
| | Controller live heap, MiB | 19 | 22 | 22 | 22 | 26 | 24 |
| 888baa5, keyed | Broker off-heap, MiB | 1,211 | 1,202 | 1,206 | 1,254 | | |
| | Broker anonymous memory, MiB | 1,758 | 1,794 | 1,901 | 1,933 | | |
| 2ad6d1b | Broker off-heap, MiB | 1,343 | 1,335 | 1,322 | 1,360 | | |
| | Broker open files | 114 | 107 | 107 | 107 | | |
| | Broker disk, MiB | 4,033 | 4,590 | 4,128 | 4,854 | | |

Anonymous memory was still rising when the keyed run of 888baa5 ended. It was then about 90 MiB above the committed heap plus the
off-heap memory, so the likely cause is heap pages that are used for the first time. No longer run has confirmed that.

### The off-heap leak

The first guess was fragmentation of Netty's pool. Heap dumps accounted for every byte of that pool, which stayed near 1,150 MiB.
Beside it, however, two brokers had over 54,000 native allocations of 4 KiB after an hour, about 210 MiB, and the third had 7,000.

`LocalFileSystem` probed each direct open by reading into an empty heap buffer. For that, JDK 25's `getTemporaryAlignedDirectBuffer`
takes a buffer from the thread's cache and, if it is not aligned, drops it without freeing it. A plain loop of 100,000 opens did not leak,
presumably because an aligned buffer ends the leak until it is replaced. With a buffered read of 8 MiB before each of 64 opens, memory
grew by 504 MiB, and by 9 MiB with a direct buffer. The probe now uses one, and no broker has since had more than 402 allocations.

Native memory tracking shifts addresses, so the rate without it may have been lower. The 1,799 MiB of the bulk run was probably this
leak, but its allocations were not counted.

### The controller's heap

Three clusters with the default heap of a 512 MiB machine, 128 MiB, ran admin requests for 15 minutes on commit ce2962d. Each node had
a class histogram about every 17 s.

| Requests | Count | Log segments | Live heap after the first segment, MiB | Most cached entries |
|---|---|---|---|---|
| Recreate eight topics | 96,449 | 15 | 20 to 29 | About 14,000 |
| Create and delete topics with new names | 96,479 | 15 | 20 to 29 | About 13,000 |
| Change a topic setting | 123,096 | 3 | 18 to 38 | About 40,000 |

The heap starts at 12 MiB and falls whenever a segment is purged. Ratis keeps every entry of the open 4 MiB segment, at about 550 bytes
each for small entries, and the previous segment until the next snapshot. `MetadataFeed` keeps 10,000 entries. Small entries are thus
the worst case, and nothing was changed. The earlier 70 MiB was measured after young collections, so it included promoted garbage.
The sampled broker's live heap stayed at 12 MiB, and its disk use stopped at 944 MiB once the WAL was recycled.

## Third series

Both hours ran on 9e04941, with compression, substitutes and tail join; [Testing](../../docs/development/testing.md#soak) has the command, and [another entry](measurements-before-0.4.0.md#soak) the results. Without restarts, a broker's
anonymous memory was at most 1,879 MiB at minute 16, 2,129 at minute 32 and 2,143 at minute 48. Open files stayed near 100, with peaks of 400.

**The run without restarts failed once.** At second 927, the replicas were not all in sync 60 s after a pause of 4 s. Writes and reads continued, and the cluster
later became healthy by itself. The generator injects no fault after that violation, so the last 45 minutes had only load and topic churn. A run of 660 s on 84b73c8 did not reproduce it.

### The cause

The first guess was the readmission delay, which restarts when a follower falls behind. Sampling `cluster status` showed something else.
With only pauses and stalls, two of three runs failed within 10 minutes, and the 300 loaded partitions were long in sync. The only ones out of sync
were the generator's probe topics, which it creates to time a controller fault. They have two replicas, so three brokers suffice for a
substitute. The return delay doubled with each relapse, to 80 s at the fourth pause of one broker and then to 160 s. All that time a healthy
replica stayed out of the ISR, and its partition had one complete copy.

The delay now ends at twice its setting, 20 s. The two failing runs then passed for 20 minutes, but one recovery from a stall took 55.9 s, including the return of the leaders: the disk's own
healthy period had doubled to 30 s, and the return delay on top of it. So only an outage without its own backoff, a fenced broker, doubles the delay.
An earlier return costs little: the commit rule hides the replica's next stall, and a pause costs the lag timeout of 250 ms.

## Fourth series

Both hours ran on b3e85841 with the same command and seed, and passed, each with 108,677,248 acknowledged records and no failed send. One had 108 restarts and
3,216 topic recreations, the other none and 3,344. Samples were about 25 s apart. The highest value of any broker in each 10 minutes:

| Restarts | Minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|---|
| No | Anonymous memory, MiB | 1,615 | 1,901 | 2,128 | 2,143 | 2,146 | 2,149 |
| | Open files | 120 | 111 | 112 | 112 | 112 | 112 |
| | Cluster's disk use, MiB | 5,138 | 5,173 | 5,125 | 5,176 | 5,130 | 5,134 |
| Yes | Anonymous memory, MiB | 1,707 | 1,704 | 1,458 | 1,566 | 1,464 | 1,625 |
| | Open files | 118 | 114 | 110 | 108 | 111 | 111 |
| | Cluster's disk use, MiB | 7,117 | 6,829 | 5,555 | 5,542 | 5,574 | 5,448 |

The longest recovery, until all replicas were in sync and the leaders had returned, was 32 s with restarts and 53.2 s without, after a stall. So not doubling
the return delay after a degraded disk shortened the worst case little, from 55.9 s. How the 53.2 s divide between the two conditions was not measured.
