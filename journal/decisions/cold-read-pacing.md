# Pacing cold reads by delay

## Problem

An unpaced replay beside 75,000 keyed messages/s raised the tail's p99 to 48 to 105 ms. `IoScheduler` reacts only to commits of
30 ms and more, and there were few or none. The runs below used three brokers of two cores on one 32-core machine that also ran
builds. Each figure is **one run**; `git show fe0454a:docs/performance.md` has the alternating runs.

## The generator was part of it

At 40,000 messages/s, p99 in ms:

| Replay by | Before the replay | In it | Its first second |
|---|---|---|---|
| A consumer in the generator's JVM | 26 | 57 | 82 |
| The same, with the generator's uncommon traps off | 21 | 33 | 37 |
| A kcat process | 20 | 33 | 24 |

The first run's host was also short of CPU, but a later one with traps had a first second of 59 ms. The replay consumer shares its code with
the tail consumers, and probably sends it back to the interpreter. The generator now runs without traps, for every system under test.

## Which signal

Three kcat processes replayed beside 75,000 messages/s, while a fixed limit on reads was raised every 5 s. Means for one broker:

| Cold reads, MB/s | Timer lateness, ms | Wait of a read's result for its loop, ms | Commit, ms | Median of the p99 per second, ms |
|---|---|---|---|---|
| 0 | 0.36 | | 1.1 | 24 |
| 53 | 0.73 | 0.43 | 1.3 | 32 |
| 108 | 0.97 | 0.45 | 1.6 | 40 |
| 210 | 2.34 | 1.30 | 2.2 | 67 |

The result's wait costs no timer but understates the delay, perhaps because the read thread has just freed a core. Timer lateness tracks the tail.

| Pacing, with three Java replay consumers | Replay, MiB/s | p99, ms |
|---|---|---|
| None | 802 | 49 |
| Timer lateness, target 0.7 ms | 444, 481 | 103, 58 |
| Lateness plus a quarter of the WAL's wait, target 1.4 ms | 409 | 32 |

**Lateness alone failed.** Most seconds were below 35 ms, but a few reached 70 to 210 ms. In the run that logged the device, those were the seconds in
which it saturated, at about 1.1 GB/s of reads and writes. A slow disk makes the loops *less* busy, so that signal does not slow the reads.
The age of the oldest unsynced append covers the disk well below the 30 ms of `IoScheduler`, which stays for volumes with a hard cap.

The limit is a function of the delay, not an integrating controller, which would sink to its minimum on any machine whose delay is always
above the target. A fixed minimum would keep a follower behind for ever. The first minimum was two thirds of the shard's append rate, and a
review showed that three lagging groups, or one with a single replica, need more. It now counts each waiting reader's own log.
The pacer starts each replay at
32 MB/s per shard, and so replaces the slow start of `IoScheduler`. The cost is replay speed on a broker at its peak load.

## What the alternating runs showed

The single runs above promised more than three alternating runs delivered. On all 32 CPUs, three consumers that share one replay gave a p99 of 27 to 47 ms with
pacing and 36 to 40 ms without, at half the speed. On a second machine, one consumer gave 48 to 55 ms against 21 to 111. So the pacer narrows the worst case
but does not improve a typical one. It stays because tail latency ranks above replay speed, and because it gains where the brokers' cores are the limit: the three kcat
processes, which each read everything, gave a p99 of 26 ms over the run with the first pacer, against 54 with the fixed limits above, and catch-up gains too.

## Catch-up

A follower's catch-up reads through the same pacer. p99 in ms of led partitions in the recovery window, at 75,000 messages/s, in two alternating
runs with the first minimum:

| After | Unpaced | Paced | Recovery time, unpaced and paced |
|---|---|---|---|
| A 5 s stall | 69, 77 | 35, 44 | 18.7 and 18.6 s |
| I/O errors and a restart | 68, 58 | 40, 54 | 9.7 to 11.3 s and 9.0 to 11.7 s |

## Tried without a gain

| Change | Result |
|---|---|
| Responses of at most 1 MiB instead of 8 | p99 72 against 71 ms. It would also cap a consumer on a slow network |
| Each shard pinned to a core, switched every 5 s within a run | The wait for a core fell from 18% to 12% of the time, but p50 stayed at 9 to 10 ms |

Reads from the tail cache are not paced: a consumer that is a little late cannot be told from a replay there.
