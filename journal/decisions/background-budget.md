# One budget for background work

## Problem

A catch-up byte passed five limiters: a CUBIC curve on slow commits, a function of the event loop's delay, a share of loop time,
a test of spare bandwidth and a memory limit. The scrub had a sixth. None was exported, so nobody could say which one slowed a
rebuild. Backfill and compaction would each have needed another.

## Design

One token bucket per directory, weighted fair queueing between classes, and one signal: the delay of live traffic, as
[cold-read-pacing.md](cold-read-pacing.md) defined it.

- **One signal for both kinds of limit.** A capped volume shows no delay until it pauses for 50 to 100 ms; a busy core shows a small, steady
  one. The excess over the target is integrated (a CUSUM), and either fills the same threshold. The old code needed a controller for each.
- **The baseline.** The earlier pacer avoided an integrating controller because it sinks to its minimum where the delay is always high. Here
  a delay that persists at the minimum rate becomes the baseline, so the rate recovers. The old baseline moved only while idle, which a backfill of hours never is.
- **No floor per reader.** The old minimum was 1.5 times the growth of each waiting reader's log. Now a read is charged only for the bytes by which it reduces the lag.
  Catch-up uses the same rule, from the high watermark in each message.
- **Waiting happens outside the I/O loops.** A paced read used to count as pending I/O, so a long queue looked like a stalled disk.
- The memory limit for replicas outside the ISR stays. It bounds bytes in memory, and is not a rate.

## Parameters

A model volume: a token bucket that pauses all I/O when it is empty. 300 s each; the share of time paused, and of the spare bandwidth used.

| Threshold, drop to, plateau, seconds | 262 MB/s, 100 ms burst, 50 ms pause | 262 MB/s, 1 s burst, 100 ms pause |
|---|---|---|
| 0.3, 82%, 95%, 4 | 7.6%, 1.00 | 2.2%, 1.01 |
| 0.2, 82%, 95%, 4 | 0.9%, 1.00 | 2.2%, 1.01 |
| 0.2, 80%, 90%, 6 | 0.5%, 0.96 | 1.3%, 1.00 |
| 0.2, 80%, 92%, 8 | 0.4%, 0.97 | 1.1%, 1.01 |

The first threshold missed a single pause of 50 ms. Bandwidth was never the scarce side, so the product has 0.2, 78%, 89% and 12 s, with which
`BackgroundBudgetTest` requires less than 1% paused and more than 80% used.

With a plain cubic curve, a rate that a stall had driven to the minimum was only at 171 MB/s a minute later. The exponent is cubic now, and
the plateau is 4 s at the minimum rate. Shortening it after any repeated reduction failed: the fast curve overshot, which repeated the
reduction, and the volume was paused for 3.6% of the time.

## A priority inversion

The first test for a write backlog was pinned memory, as before. The simulator showed catch-up taking 30 s in 2 of 1,350 seeds. Pinned memory includes
uncommitted data, which can be waiting for a follower whose catch-up needs this directory's cold reads. Only data that waits for the disk counts now.

## Noise on real machines

The first backfill on virtual machines ran at 22 MB/s for 25 s with nothing else to do. Two causes, both visible in the new metric. Any WAL entry counted as
live traffic, the backfill's own included. And one late timer, probably from compiling the new code path, had started a plateau of 12 s; such noise
every 20 s would only ever lower the rate. Only appends count now, and the long plateau is kept for the disk, whose cap is costly to overshoot. It is 8 s,
which lets the model volumes with 100 ms pauses be paused up to 2% of the time. The commit rule hides one such disk.

The next run had live traffic: 15,000 keyed messages/s on three brokers of 4 cores with volumes capped at 250 MiB/s. Backfill ran at 130 to 150 MB/s, but the
tail's p99 per second rose from 24 ms to between 50 and 565 ms while the budget reported `demand`. The queue was in the network, which neither the loops nor the WAL see. The
round trip to followers is now the third part of the delay. The sources of a backfill lead partitions that its destination follows, so they slow their reads.

With that signal the same run backfilled about 95 MB/s. The p99 per second was mostly 25 to 50 ms, against about 20 ms without a backfill, and single
seconds reached 210 ms. These are single runs. Without live traffic, 300 small partitions were copied at 172 MB/s and 24 larger ones at 120 MB/s.

## Busy machines

On twelve brokers at 12,500 led messages/s each, with 70% of their cores in use, the limit stayed near its minimum. Permanent substitutes copied at 8 to 47 MB/s, and
a wiped broker at 30 MB/s, mostly with the reason `event_loop_delay`. At 8 MB/s, a lost broker of 19 TB would take over four days to replace.

A build that ignored the controller and recorded its samples showed why. Without background work the delay was 2 to 6 ms, and its average over 2 s varied by a third. The
baseline follows the low points, so the allowed quarter was exceeded all the time. The threshold was absolute too: one pause of 20 ms filled it. The true
cost for the receiver was about 1.5 ms at 40 MB/s and 3 ms at 80. At a fixed 160 MB/s, the p99 rose from 55 to 140 ms, and a source was demoted as unreachable.

The samples of eleven brokers were then replayed through a model of the controller, in which each MB/s adds 1% to the delay.

| Allowed share of the baseline | Threshold | Baseline falls | Median rate, MB/s | Lowest |
|---|---|---|---|---|
| 25% | 0.2 ms × s | Quickly | 18 | 10 |
| 50% | The same | Quickly | 45 | 26 |
| 25% | 0.25 s × the allowed delay | Quickly | 19 | 13 |
| **50%** | **The same** | **Quickly** | 57 | 36 |
| 50% | The same | Slowly for its last fifth | 66 | 42 |
| 50% | 0.5 s × the allowed delay | Quickly | 68 | 51 |
| 100% | 0.25 s × the allowed delay | Quickly | 109 | 80 |

The chosen row has no new state, and is the old controller wherever the baseline is below 1.6 ms, so quiet machines and the model volumes behave as before. A longer threshold
would miss single pauses of a capped volume, and 100% would double the latency. The sample's bound now rises with the baseline, since a target near 10 ms could never be exceeded, and
a stall no longer raises the baseline. With it the wiped broker copied at 74 MB/s, and the p99 per second mostly stayed at 55 to 90 ms. [Later runs](measurements-before-0.4.0.md#copy-rates) had seconds of up to 643 ms,
which were not analyzed. Without live traffic the first machines copied 217 MB/s, and reached the cap; the later ones did not, and the cause was not isolated. One thread writes
all copies, one request at a time. A log of 24 partitions took 23 to 33 s for about 4 GB, with a long tail on its largest partition. [Today's figures](measurements-before-0.4.0.md#substitutes) have more runs.

Learning the threshold from false alarms at the minimum rate was considered and not built: it needs a decay time, and a backfill of hours would have to sink to the minimum to learn.

## An overloaded network

On [60 brokers](where-the-time-goes.md), live traffic alone made the round trip to a follower about 38 ms. Half of that baseline was then allowed on top, and a replay ran at 49 MB/s per broker while the typical latency rose from 123 to 215 ms.
A share of the baseline gives the most to background work when live traffic can least afford it. The allowed delay now also ends at a total of 9 ms, about the latency goal, and is never below 0.8 ms. Baselines up to 6 ms are treated as before.

In a model with a round trip of 36 ms, to which each MB/s adds 0.3 ms, the replay fell from 68 to 15 MB/s. A steady round trip of 60 ms leaves the work unlimited. The cost: on machines that are both this slow and noisy, a backfill stays near 8 MB/s.
