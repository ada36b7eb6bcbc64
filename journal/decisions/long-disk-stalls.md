# A disk stall of any length

**Problem.** A stall of 2 s was hidden, and one of 7 s was not. The target is a p99 within 1.5 times that without a fault for every partition class, and a worst second within 50 ms.

## Where the time went

Commit `09547091`, on 20 pinned cores of a shared 32-core machine, with data in memory. The host took 0.15 cores.

```sh
experiments/long-disk-stalls/trace-stalls bin/runflat --cpus 12-31 --dir /dev/shm --controllers 1 --skip-read-back \
  --jvm-option=-XX:MaxRAM=4g --node-property storage.memory.bytes=1073741824 \
  --brokers 6 --partitions 600 --rate 60000 --warm-up 35s --duration 62s --fault stall,node=3,at=3s,for=2s --fault stall,node=1,at=12s,for=7s
```

The limit is the latency without a fault, since no commit needs the stalled disk. CPU figures are percent of one core on the five other brokers, which have two cores each.

| Seconds after the 7 s stall began | Event | p50, ms | Worst second's p99, ms | Shards run | Shards wait for a CPU | JIT compilers |
|---|---|---|---|---|---|---|
| Before | None: the limit | 6.9 | 14 to 30 | 55 | 0 to 4 | 0 to 4 |
| 0 to 2.5 | The commit rule hides the disk | 6.7 | 16 | 52 | 0 to 6 | 0 to 14 |
| 2.5 to 4 | Degraded: 100 handovers and 300 substitutes | 10.4 | **104** | 71 to 85 | 27 to 63 | 18 to 40 |
| 4 to 17.5 | The substitutes serve, and the disk proves itself | 6.9 | 27 | 58 | 0 to 38 | 0 to 26 |
| 17.5 to 27 | 300 replicas rejoin, and backfill 482 MB | 7.2 | 44 | 60 to 80 | 0 to 57 | 0 to 42 |
| 27 to 36 | Slots and leaderships return | 7.1 | 48 | 55 to 93 | 0 to 27 | 0 to 27 |

- **The time goes to code that runs for the first time, in a burst.** In the two seconds of the handovers, a profile of all nodes gained 1,094 ms per second in the compilers, 158 in the brokers' control
  threads, which decode the metadata, and 145 in the shards. A compiler takes one of two cores, so both shards queue on the other. Only 4 methods were deoptimized.
- Memory was no cause: a 7 s stall does not fill 1 GiB, and starts no bypass.
- The generator is part of the floor. Its three consumers each use 95% of a core, and seconds without a fault reach 37 ms while the brokers' shards do not wait.

A run with `--non-idempotent` keeps the leaders without a change of code, and so separates the causes:

| Event | Worst second's p99, ms: leaders move | Leaders stay |
|---|---|---|
| The first degraded directory | 104 | 67 |
| Its recovery: 200 followers subscribe and skip in one tick | 22, on a broker that leads nothing | **85**, in the led partitions alone |

So the handovers are the largest cause, but the substitutes' start and the followers' return are bursts of the same kind.
The 2 s stall had a p99 of 21 to 26 ms against 18, and the second after it 14 to 15.

## Two designs

| | A: the leader stays, and its substitute joins the ISR (chosen) | B: [one partition moves at a time](leader-move-latency.md#moving-one-partition-at-a-time) |
|---|---|---|
| p99 in a 7 s stall: led, followed, other. One run each on the 20 cores, before the compiler change below | 43, 29, 27 | 60, 60, 59 |
| Its recovery | 38, 24, 24 | 46, 48, 47 |
| Leader changes | Only in the offsets topic | Two per partition |
| New records have two copies | For 2.5 s and the substitutes' start, which is at most 0.7 s | The same. The substitute of a leader's slot has the data, but does not count until the move |
| A second slow disk | Hidden once the substitute is in the ISR | Visible in each partition until it has moved, which takes up to 10 s |
| No spare broker | Two copies until the backfill | The same |
| An hour-long slow disk, by reasoning | Cold reads take a hop through a peer. After 30 minutes a permanent substitute copies the log, and the leader still stays | The broker leads nothing, and is replaced after 30 minutes |
| Coordinators of the offsets topic | They move at once, since they cannot bypass. A group retries one commit | They move too |
| Producers without idempotence | Never moved, also with two replicas or before their first batch | Still moved in those two cases |

B's patch is in [experiments/handover-pacing](../../experiments/handover-pacing/README.md).

**Rule.** The ISR may hold the leader and one follower of its slot. Every count is of slots, so elections did not change: they already counted a slot once.
The controller removes one of the two when another broker leads, and the substitute when the leader is healthy. Admission needs cluster version 5.
`spec/` has the checks `leader-slot...`, and a counterexample each for a commit and a confirmation that count both, and for a missing removal.
In the simulator, `StableLeaderChecker` now covers every topic but the offsets topic. 850 seeds passed during the work, 390 of them with a slow disk throughout.

- With A, a second degraded disk must stay in the ISR if no substitute has joined, since the leader's may be the worse one. The bypass relies on that follower while the leader's WAL is stalled.
  Always preferring the disk that was degraded later failed `WalBypassTest.leaderStoresBatchesAgainOnceAFollowerCannot`.
- One timer stays. A leader moves if a healthy replica cannot join for 15 s, because a snapshot of evicted producers may wait for its disk. So the deferral and `UnsequencedProducers` stay too.

### Work that needs the leader's disk

At first the leader stayed whatever that blocked, which was wrong. It now moves if its followers are healthy and staying blocks work that one of them could do as the leader.

| Work | Needs the leader's disk | Consequence |
|---|---|---|
| Commits in a reassignment | [If the other targets are too few](../bugs/faultrun-1-move-blocks-writes-of-stalled-leader.md) | It moves |
| Appends | [Once WAL entries fill the reserve](../bugs/faultrun-3-full-reserve-blocks-stalled-leader.md) | It moves |
| `retention.bytes` with `compact,delete` | [Always](../bugs/faultrun-2-stalled-leader-suspends-size-retention.md) | It moves at twice the limit |
| Other retention | No: dropped ranges count | It stays |
| Compaction and scrubbing, by reading | Only for its own copy. A purge of tombstones waits for every replica under any leader | It stays |
| Uploads, by reading | No: they read from peers | It stays |

## Smaller changes

Each row compares single runs on the 20 cores, where seconds without an event reached 49 ms.

| Change | Before | After | Kept |
|---|---|---|---|
| Followers of a recovered directory subscribe over up to 4 s | Worst second 120 and 84 ms | 86 and 44, with the [bug below](#the-spike-at-the-recovery) | Yes |
| Slots return in batches of 8 per 250 ms | 73 | 43 | Yes |
| A backfill copies the peer's tail off the heap | 9 collections for humongous objects on one broker | 0 | Yes |
| Substitutes open evenly instead of in doubling steps | 52, 41 | 56, 67 | No |

The compiler's threads also moved to the [idle scheduling class](leader-move-latency.md). The next table includes that, and does not separate it.

## Result

An idle 32-core machine ran `09547091` and `2520430a` alternately, with data in memory. No run had a violation; none had the final read-back. The CPUs waited 11 and 59 s for the host in the first pair, and at most 4 s later.

```sh
bin/runflat bench run --cpus 0-31 --dir /dev/shm --skip-read-back --group-members 2 --jvm-option=-XX:MaxRAM=4g \
  --node-property storage.memory.bytes=1073741824 --node-property balancer.mode=off --warm-up 22s \
  --brokers 6 --partitions 600 --rate 60000 --duration 38s --fault stall,node=4,at=4s,for=2s --fault stall,node=1,at=10s,for=7s
```

| p99 in ms | Partitions | Before | After |
|---|---|---|---|
| No fault | All | 34, 12, 12 | 15, 13, 12 |
| A stall of 2 s | Led | 21, 14, 17 | 17, 18, 14 |
| The second after it | Led | 24, 14, 13 | 18, 14, 15 |
| A stall of 7 s | Led | 98, 141, 71 | **18, 16, 15** |
| | Followed | 74, 53, 34 | 17, 16, 15 |
| | Other | 95, 47, 34 | 16, 15, 14 |
| | All, in the worst second | 214, 203, 95 | 24, 25, 26 |
| Its recovery | Led | 19, 13, 13 | 19, 16, 18 |
| | All, in the worst second | 64, 23, 27 | **126, 65, 125** |

The second after a 2 s stall was at most 1.2 times the p99 without a fault in both versions, so the suspected regression there did not show.
The new version's runs then continued with one further fault each:

| Fault | p99: led, followed, other | Worst second | The same in the recovery | No fault |
|---|---|---|---|---|
| A stall of 60 s | 14, 17, 17 | 59 | 58, 18, 18; **262** | 15 |
| A second disk stalls for 2 s meanwhile | 15, 16, 15 | 16 | 18, 19, 20; 18 | 15 |
| 5 MiB/s for 25 s | 13, 12, 12 | 39 | 17, 11, 11; 25 | 13 |
| 3 brokers at 75,000/s: 2 s | 15, 15 | 16 | 14, 13; 13 | 12 |
| The same: 7 s | 16, 14 | 33 | 18, 17; 37 | 12 |
| The same: 15 s | 12, 12 | 21 | 18, 15; 28 | 12 |

In those runs the target was met during the stalls, except for one second of 59 ms. The recovery on six brokers missed it.

## The spike at the recovery

The led partitions waited 100 to 250 ms once, when the directory became healthy. Both shards were then busy with the catch-up of 200 followers and the first backfill, in interpreted code.
**The pacing of those followers had a bug.** It started when the metadata showed the recovery, whereas a follower subscribes as soon as its directory does. A tick within those 7 to 40 ms started them all.
The pacing now uses the directory's health (`RejoinPacingTest.followersAlsoWaitBeforeTheMetadataShowsTheRecovery`).

Each figure is one run on the 20 cores with a stall of 5 s, without the idle scheduling class. The variants did not alternate, and three of the first four runs had tracing.

| Variant | Worst second's p99 at the recovery, ms |
|---|---|
| With the bug | 185, 76, 78 |
| That, with a larger table of file descriptors, whose growth blocks a thread for 30 ms or more: a wrong guess | 152 |
| That, with a ramp that starts eight times as slowly, which exposed the bug by gaining nothing | 144, 153 |
| **Fixed** | **39, 40, 28** |

The first fixed run also had a second of 82 ms in all classes, 2 s before the recovery; it was not traced.
Other wrong guesses were the limit on uncommitted data and a stalled commit. Temporary log lines showed neither.

## Open

- The idle machine's table predates that fix. The recovery from 60 s, whose worst second was 262 ms, was not measured again, and it also ends 100 bypasses at once.
- The first backfill links about 60 classes on the shards, because the training run of the ahead-of-time cache does not reach them.
- No run used a real disk, and none lasted an hour.
