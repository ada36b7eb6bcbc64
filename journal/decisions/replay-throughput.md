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
