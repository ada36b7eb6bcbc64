# Deferring the second write

**Problem.** Small batches are written twice, so a volume of 125 MiB/s cannot carry 75,000 incompressible messages/s. [write-amplification](write-amplification.md) has the measurements and a design in five steps.

**Decision.** Build only its steps 3 and 4, for followers first and for leaders if that is not enough. While the disk is the limit, segments refer to small batches in kept WAL files, as they do for large ones. A sorter later writes the segments' `.copy`
files. A reference already names its position there, so sorting changes no log and writes no WAL entry. The commit rule and the WAL's format are unchanged.

## The prototype, which deferred all roles at once

`StorageBenchmark` with 300 skewed logs, 75,000 batches/s of 1,070 bytes and 60 s on a new directory. A cgroup allowed 125 MiB/s and 3,000 IOPS in each direction. The runs alternated, on 4 cores and a shared disk.
The first and last rows precede the fixes below; a 30 s run after them had 1.17 in its second half and a p99 of 45 ms.
Written bytes exclude the file system's journal. The p99 is that of the local commit, without the first quarter.

| Deferred logs | Runs | Written per stored byte | In the second half | Seconds for the load | p99 ms |
|---|---|---|---|---|---|
| None | 3 | 2.49 to 2.55 | 2.45 to 2.52 | 90 to 93 | 32,348; 31,844; 29,999 |
| Two thirds, as if only followers deferred | 1 | 1.58 | 1.47 | 60 | 1,123; 71 in the second half |
| **All** | 4 | **1.24** | **1.13** | **60** | 45; 46; 50; 46 |

The first row includes the zeros of the WAL. **These ratios hold during the peak only.** The sort reads and writes each deferred byte once more, so over a day the disk gets about 2.1 writes and one read per byte.

| Replay without live load | One log, MB/s | 299 logs, MB/s |
|---|---|---|
| Never deferred | 118 | 123 |
| Unsorted, beside the sorter | 3.7; 6.0 | 26; 47, partly from batches that were copied before the deferral |
| Sorted | 88 to 98 | 60 to 61 |

The sorter wrote 50 MB/s. It alternates reads and writes, so its limit on this volume is 65. An hour at the peak leaves 290 GB, which takes 1.6 hours to sort on an idle volume, and longer beside live traffic.

Three brokers on a tmpfs took 20,000 messages/s, each throttled to 33 MiB/s, which is the goal's ratio. They deferred after about 2 s. The p99 was 160 to 510 ms for about 15 s more, probably while they copied what was already
in memory, and then mostly 15 to 50 ms. That run has no counterpart without deferral. Four cores cannot run three brokers at 75,000/s.

## What failed in the prototype

- **A threshold of 80% for keeping a WAL file.** With a third of the logs exempt, no file reached it: 2.56 and a p99 of 34 s. It is 25% during a deferral.
- **Delaying the result of an unsorted read** until the budget had granted its operations. One of 150 simulations leaked a buffer at a close, which that delay would explain. The next query now waits instead.
- **Exempting only compacted and tiered topics.** The offsets topic is neither, and a new coordinator would have loaded it at one operation per batch. This came from reading the code.
- **A new directory defers at 30,000 batches/s too**, because the zeros of its WAL overload the disk. It stopped and sorted everything within the 40 s of that run.
- **Counting the backlog of a recovery.** Restarted brokers deferred on an unthrottled tmpfs. With that backlog excluded they do not, and nor does a used directory at 30,000 batches/s.
- **Two guesses at the halved replay of many sorted logs.** Smaller reads of the references and a smaller second read of the copy file each left it at 60 MB/s, and were removed. Each query reads two files,
  so the IOPS cap would explain it; that is not verified.

## Rejected by reasoning

- **Ending a deferral when the sorter catches up.** That needs 3.1 times the load in bandwidth, so between a third and half of the cap it would never end.
- **Ending it by the bandwidth measured at its start.** A temporary slowdown would set that estimate for good.
- **A probe that recycles WAL files.** After a failure, about 150 MB in memory would have to be copied on a saturated disk.

## From the prototype to the product

| Problem | Change |
|---|---|
| Leaders' history was unsorted too | Two levels. A replica's role chooses the level from which its log is deferred |
| Backfill prefers followers, whose copies are the unsorted ones | A range response has a flag, in a field that 0.3.0 ignores. The requester then tries the next peer first |
| Unsorted reads were charged afterwards, and held the shard's query slots while they waited | A query uses only the operations for which it was charged |
| The sorter paused during a deferral, and served no reader before a segment was complete | Segments with a reader come first at weight 32, also during a deferral. Readers use the incomplete file, which their checksums make safe |
| A stall, or the zeros of a new WAL, started a deferral | The signal is a backlog that does not fall on a disk that makes progress. The first reaction is to stop the zeros |
| The sorter's buffer was outside the budget | It is pinned, and holds a byte range instead of whole files |
| The scrub paused | It continues, and skips unsorted segments |

### A real cluster

Three brokers, a controller and the generator shared 6 cores, on a machine with a load average of 35 to 120 on 32 cores. **The generator waited for a CPU 28 to 58% of the time, so the latencies are upper bounds**, and each row is
one run. The loop disks were on a tmpfs, and a cgroup limited their writes from the start of the measured period. Reads and operations were not limited. The ratio divides a broker's steady write rate by 75 MB/s of values.

```sh
bin/runflat bench run --controllers 1 --groups 1 --loop-disks --rate 75000 --warm-up 24s --duration 45s --skip-read-back --fault throttle,node=brokers,at=0s,for=45s,rate=125MiB
```

| Revision | MiB/s | Level | Messages/s | Written per value byte | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 7fb4efb1 | 125 | | 58,075 | 2.48 over the whole run | 1,212 | 30,671, and rising |
| Without the late-checkpoint signal, twice | 125 | Followers | 74,993; 74,594 | 1.7, at the cap | 44; 50 | 5,439; 2,720. About 100 after 20 to 28 s |
| The same, with slower pacing | 110 | Unstable | 56,511 | | 5,538 | 60,031 |
| With that signal | 110 | All | 72,957 | 1.28 | 175 | 14,811 |
| **Final** | 125 | All | **74,611** | **1.23** | 124 | 6,423 |

The start of a deferral costs seconds of latency: about 200 MB in memory must still be copied, and the busiest partition's producers then drain their buffers slowly.

**The goal of 150,000/s is not shown.** Without a limit these cores carried 146,433/s. At 250 MiB/s, injected by the brokers, they carried 113,122/s against 76,967 for 7fb4efb1, with a p99 above 40 s in both.
All three directories were degraded by their backlog before they deferred, and one never deferred. The cause of that late detection was not investigated.

Without a limit, at 75,000/s, in alternating runs, nothing was deferred. The CPU figures are higher in both pairs, but they also rise from run to run, so a cost is neither shown nor excluded.

| Run | Revision | p99 ms | CPU µs per message |
|---|---|---|---|
| 1; 3 | 7fb4efb1 | 758; 72 | 31.0; 33.3 |
| 2; 4 | Final, with other changes of that hour | 216; 44 | 32.5; 38.8 |

| Final revision, faults | Result |
|---|---|
| 40,000/s at 60 MiB/s, a replay, a kill and a power loss of all brokers | 3.1 M records read back. The replay ran at 14 MiB/s. One directory was degraded while the deferral started |
| 30,000/s, two brokers at 54 MiB/s, the third wiped | 2.3 M records read back. Its recovery had not ended when the load did, after 30 s |
| 40,000/s, new directories, no limit, stalls of 2 s on one and on all brokers | No deferral |

### What failed

- **Detecting an overload only by the backlog.** A late checkpoint limits the WAL's rate, so the backlog moves to the producers. Brokers stayed at the first level and were degraded. Slow commits with a late checkpoint now count.
- **Relaxing the checkpoint's write pressure during a deferral.** On a small volume the WAL's rate limit then starts first. It was removed.
- **Scaling the whole pacing rate of flushes.** A deferral saves no operations, so small flushes starved. Simulator seed 62 missed its recovery deadline, and takes 14 simulated seconds without deferral. Only bytes are scaled now.
- **A probe when the WAL's rate falls.** An overload lowers it too. Probes now start and end only without a backlog.
- **Three disk images of 36 GiB on a tmpfs.** They are preallocated, and exhausted the machine's memory.

## Costs

While leaders defer, the disk has no bandwidth for a lagging consumer to keep pace, in any layout: it progresses at the sorter's rate, from the start of its segment. After a leader change, the same holds for history that
the new leader deferred as a follower. A scan that serves all readers from memory would save the sorter's write, but needs a scheduler across logs. Unsorted data is not scrubbed.
