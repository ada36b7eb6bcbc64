# Where a leader move's time goes

**Problem.** The worst second of a graceful stop had a p99 of 67 to 190 ms, also on partitions without a replica on that broker. The target is 50 ms, for the return and a rolling restart too.
[Earlier work](leader-moves.md) had not separated the clients from the brokers. Latencies are in ms.

## Trace

Unless a row says otherwise, the runs had 20 pinned cores of a shared 32-core machine, with the data in memory. The host took at most 0.26 cores. None had a violation.

```sh
bin/runflat bench run --brokers 5 --controllers 1 --rate 50000 --partitions 500 --cpus 0-19 --skip-read-back --jvm-option=-XX:MaxRAM=4g \
  --warm-up 20s --duration 16s --fault stop,node=2,at=2s,for=1s
```

Temporary trace points recorded each step of the 110 handovers, and each request of the stock client. A script read the scheduler's run and wait time of every thread each 100 ms.
The limit counts one synced commit and its round trips, as an undisturbed record takes them.

| Step of a cluster's first stop | Median | 90% | Last | Limit | Do clients wait? |
|---|---|---|---|---|---|
| Proposal until the successor leads | 25 | 43 | 44 | 3 | No: idempotent appends continue. The controller's code is cold, and it shares one core with its compilers |
| Until a follower has subscribed | 2 | 8 | 11 | 0.2 | Yes |
| Until the marker commits | 10 | 17 | 54 | 3 | Yes. The last ones wait 34 for the high watermark lease |
| A rejected batch until its acknowledgment | 9 | 16 | 100 | 3 | Yes. One to three of 250 to 380 retries take the client's backoff |
| OffsetForLeaderEpoch | 6 | 12 | 15 | 0.4 | Yes |
| One shard applies one image | 0.2 | 0.8 | 5 | | Yes |

Every rejection had a leader hint, and clients opened no connection. The steps do not add up to the spike, which lasts 0.7 s and continues after the last move. **The brokers lack cores**:

| Cores of one broker, of 2; six brokers at 60,000/s | Before the stop | During it |
|---|---|---|
| Shards | 0.5, on one thread | 0.8, on two |
| JIT compilers | 0.02 | 0.35, and up to 0.9 |
| Segment writes; control loop | Below 0.1 together | 0.3; 0.12 |
| **Shards runnable, but waiting for a core** | 0.01 | **0.7** |

Half a core stays idle meanwhile. A compiler thread keeps one core, and the kernel wakes both shards on the other one. Every broker compiles at the same moment, because every broker applies the same changes.
That is why partitions without a replica on the stopping broker suffer. In a profile, the compilers had 550 samples, and applying images 47.

The client's JVM is cold too: its handling of errors and metadata took 207 ms of its I/O threads in the first stop, and 31 in the second. The second stop of that run had a p99 of 36 against 92.

## Moving one partition at a time

[This variant](../../experiments/handover-pacing/README.md) spreads the handovers of a degraded disk over 10 s. It ran once, on six brokers at 60,000 messages/s, where the three consumers each used 92% of a core.

| Window | p99 of led, followed and other partitions | Worst second |
|---|---|---|
| No fault | 27 | 36 |
| A stall of 7 s; its recovery | 60, 60, 59; 46, 48, 47 | 79; 76 |
| A stall of 25 s; the first 17 s of its recovery | 40, 42, 42; 37, 34, 33 | 69; 67 |

**It lost.** Each step makes every client rebuild its metadata and validate positions, so one bad second becomes ten mediocre ones. The moves also outlast a short stall.

## The lease after a leader that does not follow

That run showed responses of 27 to 34 ms after single moves. A successor skips the wait for the high watermark lease once its predecessor subscribes, which a removed replica or a degraded disk never does.
The wait then delays all partitions on the successor's connections. Each successor already asks its predecessor for the [former leaders](handover-barrier.md), and gets that answer only after the resignation.
The answer now ends the wait too, and leaves at the resignation instead of the next tick. The rule of `spec/lease.pml` is unchanged.

`HighWatermarkLeaseTest` shows a marker's commit within 8 simulated ms of the resignation. A partition without a record in the previous epoch still waits.

## Scheduling the compilers

Each row is one run of the command above, in three series. A script or a temporary option chose the variant. Cells are the p99 of the worst second. Seconds before the fault had 10 to 31.

| Series | Variant | Stop | Return |
|---|---|---|---|
| 1 | Event loops with a time slice of 0.3 ms | 51 | 48 |
| | Compilers at nice 10, segment writes and marking at nice 5 | 42 | 53 |
| | Both | 66 | 44 |
| | All those threads always in `SCHED_IDLE` | 22 | Over 1,000, for 3 s |
| 2 | No change | 71 | 122 |
| | Compilers and marking in `SCHED_IDLE`, once the CPUs have idle time | 39 | 71 |
| | Also the segment writes | 37 | 55 |
| | Also the short slice, without the segment writes | 43 | 109 |
| 3 | Compilers and marking in `SCHED_IDLE`, also on a saturated node; they leave it after 200 ms without spare time | 32 | 26 |
| | Also an initial heap of 256 MB | 54 | 34 |
| | Also that heap, and the thread that touches log memory | 201 | 38 |

- **Nice values and slices do not change where the kernel wakes a thread.** Only a core that runs an idle-class thread counts as free.
- **The idle class alone starves a restarted broker,** whose cold code needs both cores and then never gets compiled. So the threads must be able to leave it.
- The first rule waited for idle time. A restarted broker never has any, because its compiler takes it, so that broker stayed in the normal class for its whole return.
- The second rule left the class too early. In the run with 201, one broker's compiler took a core back in the middle of the stop, while the shards needed 1.3.
- **The adopted rule** leaves after 1 s without spare time, for 5 s. If other processes take that time, it leaves after 200 ms, because a preempted compiler thread could delay a safepoint. That hazard is from reasoning, and was not measured.
- The larger heap removes the first marking cycle, whose remark pauses for 9 to 31 ms. It showed no gain, and would conflict with a small `-Xmx`.

**Cost.** Leaving the class needs `RLIMIT_NICE` of 20 or `CAP_SYS_NICE`. A node without them gains nothing, as in the Kubernetes sample. One more thread reads `/proc` five times per second.
A saturated node compiles at the normal priority for five sixths of the time. `JvmThreadSchedulerTest` checks the rule on a fake `/proc`.

## An early batch that blocks its connection

The run with 54 had responses of 86 to 105 ms from one healthy broker. It held a new batch whose predecessor the producer had yet to retry. The producer could not do that: it stops draining all partitions of a broker
at one whose earlier retry is unanswered, and that response was queued behind the held batch. The hold ended early only if the blocked retry was of the same partition.

It now ends after 15 to 35 ms once any later request of the connection has committed. That partition then takes the client's backoff, and the others continue. `IdempotenceTest` shows the times. The gain in latency was not isolated.

## A rolling restart

The command above ran for 62 s with `retention.ms=60000` and `segment.ms=20000`, and stopped one of the five brokers every 12 s. That is before the previous one has all its leaderships back.
Both variants had the lease and hold changes. The first pair ran with the idle class first, and the second in the other order. The host took 0.40 and 0.19 cores.

| Variant | First stop | Worst second | Seconds above 50, of 60 |
|---|---|---|---|
| Normal class | 71; 64 | 116; 158 | 7; 7 |
| **Idle class** | 28; 39 | 154; 91 | 10; 2 |

**A single stop and return met the target in these runs and in one of series 3. The rolling restart still misses it.** Two pairs are too few to show its gain, and the first had more slow seconds with the idle class.
Those came in its second half, where the client was slow too, and threads waited although their cores were not fully used. The host is the suspect, but its share was not sampled per second in that run.

## What stands in the way

- **A restarted broker compiles for over 20 s in the idle class,** against about 12 s before. Meanwhile its shards need a whole core, so three recently restarted brokers leave little spare time for the next stop.
- **A classic consumer can sleep for its retry backoff** when its former coordinator exits, which delays all its partitions by 100 ms. The trace showed one such pause. By the client's source, its FindCoordinator went to the exiting broker.
  Closing the members' connections before the others would avoid that. It was not built.
- **The slots return in one step.** The controller swapped and released 317 substitutes within one second, which cost 122 ms in the run without the idle class.
- **The first marking cycle** of a restarted broker comes 8 to 11 s after its start, during the return of its leaderships.
- A rolling restart of 6,000 partitions under 24 producers without idempotence kept its 15,000 records/s on 10 cores of its own, with a longest wait of 2 s. On 5 cores at a load average of 70, it never reached that rate, even before the first stop.
