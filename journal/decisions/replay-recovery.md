# A replay that stays slow after a burst

## Problem

A replay with 32 KiB per partition and request ran at about 200 MB/s beside 30,000 keyed messages/s on three brokers of two cores. The goal is 600 MB/s at a tail p99 of 20 ms.

All runs shared one virtual disk, and the machine, with other work. Each row is one phase of 4 or 5 s. The replay had its own process, since in the generator's it saturated that.

| Fixed limit per broker, MB/s | Replay, MB/s in total | Median p99 per second, ms | Delay of loop, WAL and peers, ms |
|---|---|---|---|
| 10 | 23 | 15.5 | 0.11, 0.29, 0.38 |
| 100 | 155 | 19.6 | 0.15, 0.26, 0.40 |
| 200 | 490 | 18.6; 35.0 during a profile | 0.21, 0.41, 0.44 |
| 300 | 650 | 29.1 | 0.31, 0.77, 0.61 |

So the brokers can carry about 500 MB/s within the goal, and the disk's delay grows first. The [controller](background-budget.md) did not get there. A few seconds of disk delay took it from
200 to 43 MB/s per broker, and it stayed there for the next 10 s, although the delay was back at its baseline. The plateau of 8 s is meant for a volume's cap, but followed every disk delay,
and it started from the last of several reductions.

## Changes

| Change | Evidence |
|---|---|
| After a series of reductions, the limit doubles every 0.5 s up to the rate that was sustained before it | Model: 3 s after a burst of 2 s, 46 becomes 856 of 1,000 MB/s |
| The long plateau follows only a WAL wait of 30 ms or a write backlog | Model, with the first change: 72 becomes 1,000 |
| Without such a pause, the curve advances three times as fast while the work adds little delay | Model, with both: 2 s after a delay at a replay's start, 8 becomes 744 |
| A read task ends after copying 256 KiB | p99 18.6 to 16.5 and 53 to 28 ms in two pairs of phases, which is within this machine's noise |

The models of capped volumes in `BackgroundBudgetTest` pass with their limits unchanged. A cap is found again at each probe, so its sustained rate is the reduced one.

On real processes with the new controller, the replay reached 510 to 730 MB/s within 10 s, at a p99 of 30 ms, and fell to 16 MB/s while the WAL's delay was above 2 ms. That run could not separate the
burst from other users of the disk. **The goal is not shown.**

## Rejected

| Idea | Reason |
|---|---|
| Send ranges of a read-ahead window without the copy | p99 14.9 against 16.5 to 18.6 ms, but no less CPU. An unread response would keep up to 32 times its size allocated |
| Run the read threads under `SCHED_IDLE` | Not built. On saturated cores, followers' reads would starve, and the directory would count as degraded |

Reads from the tail cache are still not paced.
