# Where a leader move's time goes

**Problem.** The worst second of a graceful stop had a p99 of 67 to 190 ms, also on partitions without a replica on that broker. The target is 50 ms, for the return and a rolling restart too.
[Earlier work](leader-moves.md) had not separated the clients from the brokers. Latencies are in ms.

## Trace

Unless a row says otherwise, the runs had 20 pinned cores of a shared 32-core machine, with the data in memory. The host took at most 0.22 cores. None had a violation.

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
