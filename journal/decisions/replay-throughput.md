# The cold replay: its rate, and what it costs the tail

## Problem

The goal is a tail p99 within 1.25 times its figure without a replay, while 3 brokers of 2 cores replay 600 MB/s beside 30,000 keyed messages/s. The documented command had given 72 to 395 MiB/s.

## Method

`bench run` supplied the live load. Four Java consumers in another process, on other cores, read 2 to 3 GiB of backlog in a loop. A temporary build switched variants every 4 s within one run, and could fix the budget.
Cold reads bypass the page cache. *Idle* is an idle 32-core machine with one disk. *Shared* is 20 pinned cores of a shared one.

## Where the time goes

One broker at 200 MB/s, from a profile and the threads' counters, on the shared machine.

| Step | ms per MB | Share of a core | Limit |
|---|---|---|---|
| Read thread: direct read | 0.09 | 2% | The disk gave three brokers 1,690 MB/s together |
| Read thread: checksums, validation and the copy into a window | 0.46 | 9% | About 0.14 for one checksum and one copy, as measured |
| Shard: admission, cache and response | About 0.3 | 6% | |
| Shard: socket writes | About 0.4 | 8% | 0.2 for the kernel's copy and its pages |
| Sum | About 1.3 | 25% | About 0.45 |

The shard's rows are estimates, because the tail's Fetches run the same code. Neither the disk nor these costs limit the replay to 600 MB/s: without a budget it ran at 1,620 MB/s.

| Replay, MB/s | Shards' CPU time, % of a core | Their wait for a core | Tail p50, ms | Tail p99, ms |
|---|---|---|---|---|
| None | 48 to 52 | 1 to 3 | 6.0 | 11.7; 12.0 |
| 550 | 91 | 30 | 7.8 | 28.7 |
| 1,620 | 86 | 40 | 10.3 | 31.5 |

**The tail waits for a core.** The shards' time grows by more than the replay's work, which suggests that they split into two threads. Those share two cores with two read threads and the WAL's.

## Keeping the read threads off the shards' cores

Each cell is the median of the seconds' p99 in ms, over 9 to 12 s in three or four alternating periods. The runs differ, so compare only within a column.
In the first two, small partitions were partly read from memory, and the replay had 650 to 1,900 MB/s. The others had 600, in memory-backed directories; the host took up to 1.8 cores in the third.

| Variant | Idle, disk | Shared | Shared | Shared |
|---|---|---|---|---|
| No replay | 12.5 | 16.9 | 9.8 | 11.1 |
| Replay, unchanged | 28.9 | 30.6 | 25.1 | 14.6 |
| Socket writes of 128 KiB and copies of 64 KiB per task (*small slices*) | 33.5 | 28.5 | | |
| Small slices, and all shards on one thread; in the last column also with yields | 32.0 | 39.7 | | 15.6 |
| Small slices, and disk reads of 256 KiB | 34.6 | | | |
| Small slices, and one read thread | 21.5 | | | |
| Read threads that yield after each 128 KiB | | | 16.8 | 14.3 |
| Read threads in the batch class with a slice of 50 ms; also at nice 10 | | | 21.2; 15.0 | |
| Shards and WAL with a kernel slice of 0.2 ms | | | 18.7 | |
| **Read threads in the idle class**; in the first two with small slices | **19.8** | **21.6** | **18.7** | **13.0** |

The idle class gained in all four runs. Yields and nice 10 did as well in the noisy third, but yields gained nothing in the quiet fourth. The kernel treats a core that runs such a thread as free, so a shard does not queue behind the other shard. `JvmThreadScheduler` already did that for the compiler,
and returns its threads to the normal class when they starve. It now manages the read threads too.

An idle-class thread's I/O gets the idle priority, with which `mq-deadline` would hold a read behind continuous writes until the directory is degraded. That came from reading the kernel's source, and `IoPriority` prevents it.
The first column precedes it, so a part of its gain may be the disk's.

**Wrong guesses:** that the socket writes on the shard's thread delay the tail, that the split into two threads does, and that large reads delay the WAL. None of those changes helped. With batches of 100 KB, small slices gave 19.6 against 23.0, in one run.

## The result

Keyed unless noted. The p99 is that of each period, and the ratio compares the medians of the seconds.

| Machine | Budget | Replay, MB/s | p99, ms | Without a replay | Ratio |
|---|---|---|---|---|---|
| Shared, in memory | Fixed | 588 to 598 | 12.7; 12.4; 11.6; 19.3 | 12.1; 10.2; 10.1; 17.8 | **1.15** |
| Idle, disk | Fixed | 517 to 569 | 15.7; 14.7; 14.0; 11.3 | 15.1; 10.4; 10.2; 10.0 | **1.29** |
| Idle, disk, batches of 100 KB | Fixed | 490 to 526 | 12.4; 12.9; 13.8 | 8.9; 8.9; 11.2 | **1.30**; 2.2 before, at 657 MB/s |
| Shared, in memory | Default | 1,382 to 1,866 | 20.7; 13.9; 18.7; 22.7 | As above | 1.38 |
| Idle, disk | Default | 607 to 1,034 | 47.4; 18.2; 14.6; 15.9 | As above | 1.54 |

**The goal is met in memory and narrowly missed on a disk.** There, three brokers share one device, and the WAL's mean wait rises from 2.2 to 2.4 ms. The shards still wait for a core 17% of the time, against 8%.

The default budget lets a fast client go beyond 600 MB/s, at a higher ratio. Allowing 0.25 ms of added delay instead of 0.8 gave 1.35 on both machines, at 183 to 788 MB/s on the disk and 1,074 to 1,719 in memory.
That misses the goal too, makes the rate erratic, and would slow backfill and catch-up, so the budget is unchanged.

## Small fetches

A client's next window was prefetched only while there were few enough windows for each to have 1 MiB, 32 per shard with 4 GiB of memory. With more partitions, all of them ran out together, and the client and the disk took turns.
The rule now counts the windows' real sizes. Prefetches wait behind the reads that a client needs, instead of being refused while any read is queued.

| One consumer, `max.partition.fetch.bytes` of 64 KiB, alternating periods | Before | After |
|---|---|---|
| Waits in 800 reads, in `ColdReadTest` | 41 | 0 |
| One broker, MB/s | 114; 144; 201; 216 | 134; 201; 258; 222 |
| Three brokers, MB/s | 787; 786; 653; 887 | 859; 939; 684; 821 |
| The same, another run | 899; 869; 753; 725 | 918; 721; 649; 781 |

The gain with one broker is 3 to 24% against the neighboring periods. With three there is none, probably because a consumer overlaps its brokers.
The same runs showed that segments with references were [read up to twice](../bugs/replay-overreads-segments-with-references.md).

## The slow run of the documented command

That command writes its backlog unpaced, which overloads a disk that three brokers share. In two runs, 0.65 and 1.6 GB were unsorted when the replay began, and followers were still backfilling.
The compiler took more than a core of each broker just before, and one sampled budget began at 27 MB/s in one run and at its minimum in the other.

The replay got 38 and 59% of the budget, at 232 and 217 MiB/s and a p99 of 49 and 46 ms. Backfill's reads make a sort *demanded*, at weight 32 against the replay's 8.
So the command measures a recovery as well. That probably explains 72 MiB/s too, which did not recur.

## A deferred backlog

One run on the idle machine, at 20,000 messages/s, with each broker's writes limited to 33 MiB/s until all logs were deferred.

| Readers | Replay, MB/s | Demanded sort per broker, MB/s of budget |
|---|---|---|
| All 300 partitions, during the limit | 60 on average, from 206 down to 4 | 61 |
| The busiest partition, after it | 5 to 9 | 110 |
| All, after it | 31 | 68 |

**This is not improved.** Each unsorted batch is one operation, and the sorter must read every log's bytes to find one log's. With a tenth or less of the data, one log gets at most a tenth of the sorter's reads.
Only a layout that groups logs when it defers them would change that, and that grouping is the second write that a deferral avoids.

## Not measured

A burst of live load during a replay, batches of 1 MB beyond the bound on disk reads, and TLS. A run with JSON records had a backlog that was still being sorted, and a p99 of about 40 ms with and without the replay.
