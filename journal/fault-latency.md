# Latency during faults

## Problem

The commit rule hides one slow disk, but the events around a fault also cost latency: the handover, the catch-up, the
return of leadership, and code that runs for the first time. All figures below are from single runs of the `keyed` workload on
three brokers of two cores. "Busy" is a shared machine with a load average near 30, where event loops were 20 to 60 ms
late even without a fault. "Quiet" is a machine that ran nothing else, with loop disks at 75,000 messages/s.

## State on the quiet machine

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

Short stalls meet the 50 ms goal. **Every case with a handover or a catch-up misses it**, in the seconds of those events.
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

## What changed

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

## Open leads

- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` gave the last two columns above, at 42 against 40 µs of CPU per
  message. The guess is that a failure path deoptimizes the event loop's hot methods. One pair of runs cannot separate that from noise.
- Catch-up is paced only by the follower's disk and memory. Its first seconds had a p99 of 100 to 500 ms, probably because
  it shares event loops with live partitions. A limit on its share of loop time is untried.
- A restarted broker's event loop was 372 and 474 ms late, half a second after it began serving. The likely cause is the
  first client request, which loads every request and response class of Kafka's codec.
- A leader hint spares the Java producer its 100 ms backoff, but the client then has only one retried batch per partition in
  flight. The consumer validates its position with another round trip. One handover of all a broker's leaderships cost
  80 to 330 ms at the maximum.
- When a group's coordinator moves, the next `commitAsync` fails once with `RetriableCommitFailedException`, because the
  client does not retry it. Avoiding that needs the old coordinator to forward commits. Stalls of up to 2 s move nothing.
