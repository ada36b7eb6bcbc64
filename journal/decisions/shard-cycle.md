# One cycle for all shards of a thread

## Problem

At 25,000 keyed messages/s, three brokers used about 140 µs per message, with 5 system calls and 1.1 context switches. Each shard had its own thread, replication sockets and timers,
so a request of 11 batches cost wake-ups and packets on every shard that it touched. One shard was [28% cheaper than two](cpu-per-message.md#fewer-shards), but had no capacity for a burst.

Connections were thought to grow with the square of the shard count. They grew linearly: `PartitionId.getShardIndex` is monotonic in one hash, so brokers with `a` and `b` shards
have at most `a + b - 1` pairs. Aligning the shards of a partition's replicas would therefore gain nothing.

## Design

| Part | Rule |
|---|---|
| `LoopThread` | A cycle polls the sockets, runs the tasks of all its shards in turn for up to 1 ms, and then runs their `executeAtCycleEnd` tasks: replication messages, reports, the WAL hand-off and socket flushes. It never sleeps while there is input |
| `MovableExecutor` | A shard is a Netty event loop without a thread. A move registers its sockets with another poller. Readiness is level-triggered, so no event is lost, and no pipeline notices |
| `LoopBalancer` | A thread splits when cycles above 1 ms fill 60% of 25 ms. Plain utilization is the wrong signal: a thread that is always busy with cycles of 0.2 ms only batches more under more load |
| `Multiplexer` | The live connections of a follower's shards share one socket per leader. Each keeps its own credit and timeouts, so the replication protocol is unchanged. Below cluster version 4, each has a socket |
| `SendInterval`, the report delay | They end at multiples of 1, 2 or 4 ms, so that the shards of a thread flush in one cycle. A follower that acknowledges within 3 ms has no interval |

The simulator runs the multiplexer and the same end of cycle, with one thread per shard; its random task latencies cover the interleavings of a shared thread. `LoopGroupTest` moves real sockets.

## Each change's gain

Three brokers of 2 pinned cores, two shards, 300 partitions, three groups, 25,000/s, with the multiplexer. Variants alternated every 3 s within one run, twice each. CPU is µs per message over all brokers,
without the JIT compilers. Other work shared the machine, and the generator used over 90% of its 3 cores, so latencies compare only within a run, and CPU varies by about 5%.

| Run 1 | CPU µs | Of the shards | Context switches | p50 ms | p99 ms |
|---|---|---|---|---|---|
| A thread per shard | 86 | 74 | 1.36 | 8.8 | 20 |
| **One thread** | 70 | 54 | 0.67 | 8.8 | 20 |
| The same, cycles 0.5 ms apart | 68 | 55 | 0.47 | 10.5 | 23 |
| 1 ms apart | 63 | 48 | 0.38 | 11.8 | 22 |
| 1 ms apart, with pauses of at most twice the cycle | 62 | 49 | 0.40 | 10.7 | 21 |
| 2 ms apart | 53 | 39 | 0.32 | 14.5 | 24 |

[Pacing the cycles](../../experiments/paced-cycles/README.md) reaches the target of 55 µs, but a record waits for a cycle three times, so each millisecond of period adds 3 ms to the median. It is not in the product.

| Run 2, one thread | Shards, µs | WAL, µs | p50 ms | p99 ms |
|---|---|---|---|---|
| Sends 0.25 ms apart per busy partition, and half the acknowledgment delay | 54 | 8.8 | 9.3 | 22 |
| Only half the acknowledgment delay | 52 | 8.2 | 9.6 | 23 |
| **Sends at the end of each cycle** | 50 | 8.3 | 8.7 | 21 |
| The same, and commits 1 ms apart instead of 2 | 51 | 10.9 | 7.9 | 19 |

The send interval no longer saves CPU. It stays for slow followers, because [a fleet is short of packets](latency-budget.md#what-a-redesign-can-gain); that case was not measured again.
The commit interval trades 2.6 µs and twice the disk operations for 0.8 ms, and is unchanged. The multiplexer was not timed alone.

| Run 3: `linger.ms=0`, 5,000/s, one group | CPU µs | Of the WAL | p50 ms | p99 ms |
|---|---|---|---|---|
| **Commits 1 ms apart** | 249 | 44 | 2.9 | 8.8 |
| 0.5 ms apart | 280 | 66 | 1.9 | 9.0 |
| At once | 294 | 71 | 1.4 | 7.1 |

So the commit interval alone misses the target median of 2 ms. It stays, because a volume of 3,000 IOPS takes 1,400 synced commits per second and pauses for 50 to 100 ms above that.

| Run 4: 120,000/s, one group, tmpfs | CPU µs | Of the shards | p50 ms | p99 ms |
|---|---|---|---|---|
| Always one thread, which was 59% busy | 20.7 | 14.7 | 9.3 | 23 |
| Splitting at 80% and merging below 0.9 cores | 21.9 | 14.9 | 9.7 | 29 |
| Always two threads | 24.6 | 18.4 | 10.2 | 29 |

Those thresholds became 60% and 0.75 cores after one of three runs at 75,000/s with three groups had a p99 of 43 ms and the lowest CPU time. A saturated thread is only the suspected cause.
With six shards that were forced to split and merge continually, a run with two kills and a pause had no violation.

| Shards on 2 cores; one run each, under a profiler | CPU µs | Of the shards | Context switches |
|---|---|---|---|
| 2 | 75 | 57 | 0.62 |
| 16 | 88 | 70 | 0.72 |

Sixteen shards cost 17% more. The rest is a task and a message per shard and request. Capacity from 2 to 8 cores with replication was not measured.

## Roofline

Shares of the two-shard profile from `tools/profile-brokers`, of 82 µs:

| Part | µs |
|---|---|
| Kernel, in the shards: sends 7.2, receives 2.8, `epoll` 2.7 | 13 |
| WAL thread, half of it in `pwrite` | 9.6 |
| Control thread, segments, collector | 7.6 |
| JIT compilers, 30 s after the start | 7.7 |
| Fetch: decoding, reading and encoding | 10 |
| Produce, up to the append | 6 |
| Follower appends | 7 |
| Sending data and reports, and handling reports and WAL completions | 7.5 |
| Netty, task queues, timers and clock reads | 13.5 |

At this rate of requests, the first three rows are a floor of 30 µs, and copies and checksums add 3. The other 41 µs of Java have no method above 1.3%, and the largest only load a partition's state.
Direct socket calls could save about 4 µs, and a cumulative acknowledgment at most 3, since each partition must still advance its own high watermark. Neither was built.

## Costs

- The shards of a follower share one TCP stream per leader. A link that needs seconds for a large batch now delays all their partitions, and only the batch's own shard extends its lag timeout.
- A long task delays the other shards of its thread until the split, which takes 25 ms and the rest of that task.
- With more shards than cores, a saturated thread cannot split, and each of its shards' slices lengthens the others'.
