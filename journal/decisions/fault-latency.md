# Latency during faults

## Problem

The commit rule hides one slow disk, but the events around a fault also cost latency: the handover, the catch-up, the
return of leadership, and code that runs for the first time. All figures below are from single runs of the `keyed` workload on
three brokers of two cores. "Busy" is a shared machine with a load average near 30, where event loops were 20 to 60 ms
late even without a fault. "Quiet" is a machine that ran nothing else, with loop disks at 75,000 messages/s.

## First measurements on the quiet machine

End-to-end, in ms, for partitions that the faulty broker led / followed. Outside the windows, p99 was 13 to 91 ms, depending
on the run, and the first run was the noisiest.

| Window | p99, default JVM | Maximum | p99 without uncommon traps | Maximum |
|---|---|---|---|---|
| 2 s stalls of reads and writes | 43 / 45 | 69 | 35 / 31 | 58 |
| 5 s stall | 177 / 61 | 330 | 117 / 45 | 225 |
| Its recovery | 220 / 295 | includes the next fault | 129 / 172 | 483 |
| `kill -9` and restart | 377 / 2,277 | 2,605 | 301 / 208 | 403 |
| Its recovery | 545 / 1,532 | includes the next fault | 153 / 104 | 328 |
| Throttle to half the stored rate, 28 s | 71 / 50 | 301 | | |
| Its recovery | 174 / 129 | 356 | | |
| Replay at 405 MiB/s | 54 | 108 | | |

Short stalls met the 50 ms goal. **Every case with a handover or a catch-up missed it**, in the seconds of those events.
A broker paused for 3 s, before it had recovered from the `kill -9` of another, left a produce gap of 1.4 s on partitions that
it followed; on the busy machine at 25,000 messages/s that gap was 627 ms, against a goal of 500. A topic was created 916 ms
after the active controller's disk stalled. No broker exceeded 1,650 MiB of anonymous memory.

## Cases that the design does not hide

On the busy machine at 20,000 messages/s, with no violation and no failed send:

| Fault | Maximum, ms | Broker memory, MiB | Leader changes per partition |
|---|---|---|---|
| Two of three disks stall for 5 s | 6,062 | 907 | Up to 2, and 1 afterwards |
| All disks throttled to half the stored rate for 10 s | 9,437 | 1,316 | Up to 2, and 1 afterwards |

Those handovers gain nothing, because the target's disk is just as slow and is only reported later. A replay with 4 KiB fetches
ran at 36 MiB/s with a tail p99 of 72 ms, against 28 ms outside it (10,000 messages/s); Kafka was not run beside it.

## First changes

**Return of leadership.** 100 leaderships at once on a JVM that had just restarted gave seconds with a p99 of 387 to 561 ms
and a maximum of 754 ms (busy, 25,000 messages/s). The batches now start at one partition and grow. There is no
before-and-after pair at one rate, so the gain is not established; a ramp also spreads the handovers' cost over more seconds.

**Flapping under a throttle.** By design, a throttled disk answers latency probes quickly once its load has moved away, so
it would return after 10 s. It must now write one second of its former load within a second. In the 28 s throttle, each
partition changed leader at most once and left the ISR at most once, and the disk returned as the throttle ended. The
alternative, admitting a broker only once all its partitions have caught up, would also delay redundancy after a restart.

**Cold reads.** One slow commit used to set the limit from the read rate of that moment, which once cut a replay from 700
to 39 MB/s. Slow commits now have a budget of 2% of the time, and one commit counts at most 60 ms. In the model of
`IoSchedulerTest`, reads get 85% of the spare bandwidth and the volume pauses 1.0% of the time; with a 4 s plateau instead of
6 s it paused 1.3% for the same share. This has not run on a capped volume.

**A degraded replica may join the ISR** when fewer than k members can store a write. Before, a full disk 3 s after a throttle
had ended on another broker refused all writes for 7 s. A second *stall* in that period still waits for the first disk.

**Program files.** With the JDK, the jars and the log on the data disk, evicted from the page cache, an 8 s stall of reads and
writes blocked the broker's clients for 5.5 s in one of three runs. The class loading log shows classes of Netty, Agrona,
Kafka's codec and the JDK being loaded on failure paths, so preloading Runflat's own classes was not enough. With the files
locked in memory, the maximum in three runs was 126 to 153 ms (busy, 3,000 messages/s); three runs are weak evidence for a
fault that appeared once in three. The periodic read that replaces a refused `mlock` is unmeasured. The Zstandard
library is unlinked as it is loaded and is not locked.

**Uncommon traps.** `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` gave the last two columns of the first table, at 42 against
40 µs of CPU per message. One pair of runs cannot separate that from noise.

## Where a handover's time went

A 5 s window allows 50 ms worth of records above the limit, so a partition's interruption must stay below about 90 ms. Temporary
trace points in all processes, merged with the class loading and collector logs, showed four parts (busy machine):

| Part | First handover, ms | Second, ms |
|---|---|---|
| Appends held: apply the image, drain, propose, commit, apply. The connection's other responses wait too | 65 to 75 | 25 to 45 |
| The client retries its refused batches, one per round trip | about 50 | about 50 |
| A batch overtakes its predecessor, gets `OUT_OF_ORDER_SEQUENCE_NUMBER` and waits for the client's backoff | 100 | not separated |
| Latency keeps rising while no broker is late; the generator has just linked about 40 lambdas and classes | over 100 | none seen |

The guess that the brokers' class loading dominates was wrong: it was about 20 ms, mostly in the controller's first decoding of a
proposal. The overtaking happens because the Java producer sends a fresh batch to the new leader while an older one is still in flight to
the old leader.

Each row adds one change. Quiet machine, 75,000 messages/s, the first 5 s stall of a new cluster, led partitions, one figure per run:

| Version | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|
| Before | 101, 69 | not recorded, 111 | not recorded, 171 |
| Idempotent appends continue until the election | 89 (the host was contended), 58 | 140, 138 | 180, 164 |
| Handovers start in steps of 1, 4, 20 and the rest (`HandoverPacer`) | 43 | 92 | 157 |
| A new leader holds an early batch for 20 ms (`EarlyAppends`) | 40, 32, 32 | 57, 104, 78 | 75, 159, 156 |

On six brokers the three changes together took p99 from 128 to 27 ms. The runs are few, and only the whole step is clearly above the noise.

- Only a batch without a producer ID needs the drain, since the next leader deduplicates the others. Those still wait.
- The steps let clients and brokers pay their first-use costs while one partition is affected. They delay the last handover by 300 ms.
  Ordering by traffic was not tried.
- Holding helps only if one batch is missing: the held request blocks the response that the client needs for its next retry. A maximum
  near 150 ms is a backoff that still happened.
- Not built: a leader that keeps leading without its disk. It would avoid the handover, but an ISR member would then lack committed data.

## Catch-up and the return of leadership

p99 in ms of led partitions in the recovery window, on the same rig:

| Version | After a 5 s stall | After `kill -9` |
|---|---|---|
| Unpaced | 67; 259 on a contended host | 75 on that host |
| An eighth of the follower's loop time (`CatchUpPacer`), and a leadership ramp of half the slope | 41, 32 | 31 |
| A sixteenth | 42 | 31, in 12.7 instead of 9.3 s |
| An eighth, with the C2 compiler thread at nice 10 | 114 | 28 |
| An eighth, with a slow start of cold reads and of the pacer | 47 | |

A sixteenth gains nothing and leaves less margin over the live rate. What remains is the first second of a catch-up. Per-thread CPU
samples of a leader in that second showed its two cores full: 40 to 60% of a core in the read threads, whose code was not yet compiled,
and 50 to 80% in the compilers, while each shard fell from 57 to 35%.

- **A lower compiler priority failed** and was removed; commit `bdfbf3f` has it. C2 still got 40 to 65% of a core, probably because the
  kernel does not treat its core as idle when it wakes a shard. `SCHED_IDLE` would change that, but a saturated broker would then never
  compile, so it was not tried.
- **The slow start** spreads the read threads' first-use cost. Its gain is not established: the worst second was 84 ms with it, and 60 to
  203 ms without. It delays a replay by about a second, and a burst of cold timestamp lookups runs at 64 MB/s.
- Classes are now also verified in the background after start-up, and Kafka's codec classes for the frequent requests are included. This
  was not measured alone. An ahead-of-time cache was not tried, because it needs a training run on the user's JDK.

## A paused follower

The gap of about 650 ms was two timeouts in series. Busy partitions removed the follower after 300 ms; the producers' next requests
then reached partitions that had been idle, and those started their own timeout. Lag now includes the time for which the whole session
has been silent. The gap fell from 647 to 303 and 299 ms. Removing the follower from idle partitions too would cost a metadata
change for each, so a partition still reacts only at its next append.

## A pause during the return of leadership

One pause in a long run on six brokers left a gap of 1,204 ms, also on partitions that the paused broker did not hold. It ended near
the resume. Six brokers on one 8-core machine, at 10,000 messages/s, repeat it whenever the pause falls into the return of leadership
to another, restarted broker:

```sh
bin/runflat bench run --brokers 6 --controllers 1 --partitions 600 --producers 2 --groups 1 --warm-up 20s --duration 40s \
  --fault stop,node=1,at=5s,for=3s --fault pause,node=2,at=18s,for=3s
```

The guesses were a raised lag timeout, or connections waiting behind one append. Trace points refuted both: every timeout was below
400 ms, no append took longer than that, and after the fencing the healthy brokers' new partitions stopped receiving requests. The
cause is in the Java producer, 4.4:

1. A handover's refusal makes it refresh its metadata, from which it also learns the fenced broker's successors.
2. It sends them fresh batches whose predecessors are in flight to the paused broker. A successor must refuse those.
3. A refused batch waits for its predecessors. `RecordAccumulator.drainBatchesForOneNode` stops at such a batch and starts there again
   the next time, so **nothing is sent to that broker** until the paused one answers or the request times out.

No answer to the fresh batch avoids this, so the controller removes the trigger. It starts no preferred handover while a broker is
silent, for at most 30 s. A new leader also waited 1 s for the paused follower's subscription; it now uses the silence of that
follower's session. Each run had three pauses, and versions alternated on three machines. The figure is a pause's longest gap on
partitions that the paused broker followed or did not hold.

| Version | Pauses | Gap, ms |
|---|---|---|
| Before | 36 | 963 to 3,326 |
| Both changes | 36, half of them traced and not alternated | 291 to 416 in 31; 635, 745, 2,523, 2,540 and 2,687 |
| Also no forced handover from a silent leader | 27 | 285 to 410 |

The last change is reasoned, and its row may be partly luck, because two traced causes remain:

- The broker hands over a partition and is paused before a client has learned of it. That was the 2,523 ms; the other four outliers were
  not traced. Any other metadata refresh during the pause has the same effect.
- The restarted broker is not yet in the ISR, so the paused one cannot be removed. Its partitions then block their connections for 1 s
  before writes are refused. That is a double fault.

The original run was not traced, so its cause is inferred from the same symptoms and the stop that preceded it.

## Leadership moves on a slow network

The fleet's misses were reproduced on six brokers of 2 cores, on separate machines that delay each packet by 3 to 11 ms. The load was
4,000 messages/s on 48 partitions from three producers with `linger.ms=10`. A commit took about 25 ms and a produce request 50.
Traces of every refused and retried batch showed:

| Cause | Change | Effect in one traced run of each version |
|---|---|---|
| A failed directory was reported at the next 50 ms tick. Each batch held meanwhile is retried in a round trip of its own | It is reported at once | The longest hold fell from 75 to 48 ms, and refused batches per fault from 47–54 to 36–50 |
| `EarlyAppends` waited 20 ms, but the predecessor came after a commit and a round trip, 45 to 55 ms. The client then backed off for 100 ms | It waits up to 100 ms, or 20 ms once it delays the response to a retry | Refusals by new leaders in seven faults fell from 28 to 2 |
| An I/O error while a throttled peer is still outside the ISR: writes are refused until that peer has caught up, in the 200 ms steps of `CatchUpPacer`, and the client's backoff doubles meanwhile | Data of such a partition is not charged to the pacer | p99 fell from 1,343 to 688 ms |
| A successor applies a failure election later than the old leader and refuses the redirected clients | A follower whose leader has closed its stream holds requests for 200 ms | None: the skew of up to 18 ms stayed below the round trip. A unit test covers it |

Consumers were not a cause: each got one error per partition and read from the new leader as soon as it had data. Only the double fault
gave seconds, which makes it the likely cause of the fleet's 2,179 ms. Three alternating runs of each version, as p99 in ms of led
partitions in windows of 6 s:

| Window | Count | Before | After |
|---|---|---|---|
| Outside the faults, with restarts and returns of leadership | 3 | 88 to 93 | 89 to 102 |
| A cluster's first I/O error | 3 | 211 to 270 | 217 to 224 |
| Later I/O errors | 9 | 122 to 198, median 176 | 130 to 176, median 139 |
| Throttle | 9 | 91 to 155, median 116 | 98 to 142, median 123 |
| I/O error 4 s after a peer's throttle ended | 3 | 1,360 to 1,532 | 729 to 799 |

**The goal of 25% above healthy is still missed for I/O errors, and the throttle, which is near that limit, did not improve.** What remains
is the election's round trip and two or three retries in series, 50 ms each. Not built: the old leader could forward its refused batches,
which would turn the retries into duplicates and save about half of each.

## Open leads

- That long run had three episodes of 311 to 1,196 ms without a fault. Commit times were not logged.
- Replay on the rig is not reliably within the limit: see `git show fe0454a:docs/performance.md`. `IoScheduler` tolerates commits
  below 30 ms and slow ones for 2% of the time, which assumes that replication hides one disk. The rig's disks are one device.
- The guess that replay saturates the shared device was wrong on a second machine. With a log line per second, the mean commit rose
  from 1.5 to 3 ms, none took 30 ms, and no read limit was set, while the tail's p99 went from about 30 to 50 ms. The brokers' cores
  were 71 to 77% busy, the replay consumer's thread 99% and each tail consumer's 75%. Three cores per broker gave 21 and 40 ms. A
  limit on cold reads by event loop delay is the next thing to try.
- The replay consumer shares the generator's JVM. On 16 busy cores its first two seconds had a p99 of 153 and 169 ms, while no broker was
  late and no commit was slow.
- After a crash, the sockets closed about 250 ms after the signal, probably because the kernel first unmaps the process's memory.
- When a group's coordinator moves, the next `commitAsync` fails once with `RetriableCommitFailedException`, because the
  client does not retry it. Avoiding that needs the old coordinator to forward commits. Stalls of up to 2 s move nothing.
