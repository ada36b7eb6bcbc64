# Leader moves and greedy clients

**Problem.** The balancer moves leaders by default, and the README said that the p99 then exceeds 50 ms for seconds. The stress suite had last run on 0.2.0.
**A graceful stop still misses 50 ms for one second, and the CPU and replay targets are still missed.** Latencies are in ms.

## What a handover costs

A stock Java client recorded each record's latency, and temporary trace points logged each held, rejected and duplicate batch. Three brokers shared 4 cores and the clients had 4, on a busy machine.
A warm handover takes 5 to 10 ms from the proposal to the election, and 2 to 15 more to the marker's commit. Its worst record takes about 25. Three things add to that.

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| The producer learns the successor from one rejection while more batches are in flight, and sends it a new batch. It then retries one batch at a time, behind the new one. The successor holds that batch, which blocks the connection, and must reject it, which costs a backoff of 100 ms | 54 handovers had 76 holds and 23 such rejections, in a build without its ahead-of-time cache | A [relay](../../experiments/handover-pacing/README.md), **adopted and removed**: the former leader sends the successor a copy of each idempotent batch that it fails | See the next table |
| A consumer sends its next Fetch before it has validated the moved partition's position. If its other partitions on that broker are idle, the Fetch waits for up to `fetch.max.wait.ms` | One partition took 191 at the start of a return of leadership. The cause is from the client's source | The first Fetch after OffsetForLeaderEpoch or ListOffsets does not wait | Shown by a unit test only |
| Cold code | The same move of 200 partitions had a p99 of 51 at first and 14 when repeated. Each surviving broker linked about 20 lambdas on its shards, for 12 ms of CPU time | The training run sends OffsetForLeaderEpoch, pipelines its batches, and identifies as the Java client | At most 3 lambdas remain. No gain in latency is shown |

The three busiest of 300 partitions moved 40 times, every 0.4 s, at 15,000 messages/s. Cells list runs.

| Variant | Worst acknowledgment of each of the first four moves | Later moves with one above 90, of 36 | Records above 50 |
|---|---|---|---|
| **Without the relay** | 84, 41, 33, 25; 155, 124, 120, 27 | 4; 1 | 525; 739 |
| With copies that the successor rejected | 215, 107, 138, 125 | 3 | 1,151 |
| With the relay | 152, 99, 68, 70; 74, 70, 78, 56 | 0; 2 | 1,640; 2,175 |

One more run of each of the first and last variants had hundreds of milliseconds in most moves, because other work took their cores. The relay was adopted on its first run's later moves.
It was removed because both runs had more slow records in total, and the stop below was no better. It opens a connection and runs more cold code in the first handover; that was not confirmed as the cause.
It may pay on a slow network, where more batches are in flight.

The relay changes no rule of the log. A copy is appended only where the client's own retry would be, and the client's error has always allowed that the batch is stored.
Batches that the former leader never appended are copied only for the Java client, which never reuses a sequence. The first version was rejected as malformed by the successor, which its tests showed and 120 simulator seeds did not.

## At load

Four brokers of 2 cores had 30,000 messages/s and three groups, with their data in memory, on half of a 32-core virtual machine whose other half ran a second cluster. One broker stopped, returned, and another began to drain.
Cells are the p99 of the worst second, in three runs. The host withheld CPU time, most in each group's first run.

| Group | Version | Stop | Return | First seconds of the drain |
|---|---|---|---|---|
| 1 | `603ef460` | 406, 64, 67 | 102, 54, 45 | 61, 16, 23 |
| | **With the training and the Fetch change** | 190, 74, 67 | 30, 35, 27 | 89, 20, 25 |
| | Also [small steps](../../experiments/handover-pacing/README.md) | 71, 52, 57 | 40, 67, 40 | 38, 15, 21 |
| | Also without customized method handles | 84, 62, 55 | 32, 34, 55 | 15, 40, 17 |
| 2 | `882ad1b3` | 262, 57, 49 | 49, 50, 32 | 68, 23, 25 |
| | Training, Fetch change and relay | 93, 69, 96 | 50, 45, 34 | 41, 21, 43 |

**No change shows a gain at the stop.** The return's is within the noise of the other rows. The stop is each process's first handover. The guess that the last, large step of `StepPacer` causes it was wrong: the delay starts with the first step, of two partitions.
In a profile of those 0.7 s, the client's JVM deoptimized its response handling and saturated its two cores, while each broker's shards used about half of a core and its compilers 0.4 to 0.8. Small steps would also lengthen every stop, so they stay out.

## Greedy clients

`bench stress replay` gave the checked client a p99 of 1.7 s. Its tasks cost 100 to 400 µs, like those of the 200 replays, so each of its hops waited 15 to 50 ms for a round of them.
By the code, its producer then has a backlog, counts as pipelining and waits 16 rounds for each 16 KiB.

| Variant | p99 | Responses to the replays in 10 s |
|---|---|---|
| Before | 1,704 | 27,220 |
| [Flows below half of the typical cost pass](../../experiments/handover-pacing/README.md), with trace points | 1,925 | 34,678 |
| **A connection whose last Fetch reached a byte limit counts as backlogged** | 106, and 63 to 94 after the first second | 27,323 |

Each ran once, on a busy machine. On another machine the second variant gave 741, 831 and 1,020 against 1,581, 1,286 and 647: cost does not tell a replay from a tail client.

The other loads ran once for 12 s on the busy machine, before or after this change: `reconnect` 16, `lookup-one` 33, `delete-segments` 40, `every-api` 46, `topic-configs` 60, `expansion` 74, `metadata` 78, `describe` 100, `groups` 114, `pipelining` 137,
`lookup-many` 197, `create-partitions` 202, `wide-produce` 212, `unread-responses` 220, `fetch-sessions` 295, `max-replicas` 295, `idle-connections` 319. All passed their checks. The first second is usually the worst.
On the other machine, `groups` had 185 to 228, `pipelining` 141 to 183 and `fetch-sessions` 229 to 293, and up to 1,188 while its host withheld CPU time.

## Replay

Three brokers of 2 cores had 30,000 messages/s and three groups, with 64 KiB per partition and fetch. The data was in memory, so these figures exclude the disk.

| Version | Consumers | MB/s | Best second's segment reads | Tail p99 per second |
|---|---|---|---|---|
| `882ad1b3`; a third run timed out | 2 | 574, 560 | 732, 738 | 18 to 41 |
| With the backlog rule and the relay | 2 | 269, 543, 528 | 544, 678, 731 | 16 to 53 |
| Also 1.6 ms of added delay instead of 0.8; one run each | 1; 3 | 541; 788 | 781; 1,381 | 12 to 20; 15 to 35 |

One Java consumer uses a whole core at 700 MB/s. The larger allowance had no paired run, and none on a capped volume, so the default is unchanged.

## Other loads, one run each

| Load, beside another cluster's bulk writes | p50; p99 | CPU µs per message |
|---|---|---|
| 25,000/s, all groups reading from one rack | 13; 43 | 117 |
| 25,000/s of JSON with zstd; the consumers were saturated | 9; 26 | 136 |
| 100 records of 1 MB per second | 20; 93 | 21,000 |
| 25,000/s as a reference, but on a starved host | 12; 264 | 153 |

SCRAM and TLS on all listeners took the shards from 95 to 110 µs at 12,000/s, with a profiler attached to the second. The Java client produced 500 MB in 1.2 s as 1 MB records, 1.3 s with TLS and 5.1 s with gzip.
librdkafka was not timed, because that machine had no kcat.

## Where the remaining time goes

One profile at 25,000/s, with one core per broker, in µs per message and without the compilers:

| Part | µs |
|---|---|
| System calls of the shards: sends 9, `epoll` 4, receives 2 | 15 |
| Produce, with decoding | 7 |
| Follower appends | 7 |
| Fetch | 7 |
| Replication messages, reports and WAL completions | 7 |
| Netty, tasks, timers and the rest of the shards | 13 |
| WAL thread; segments; control | 8; 6; 4 |

**No change to CPU time was made**, because the profile is as flat as [before](data-path-limits.md). Its largest item of Java is the pair of checksums of each batch, at about 3 µs. What stands in the way:

- **CPU.** The cost follows the requests, which clients send as fast as they are answered. Only [later cycles](shard-cycle.md) have reached 55 µs, at 6 ms more median latency.
- **A process's first handover** runs cold code in the stock client, which a broker cannot warm, and in brokers whose compilers take a core from the shards. The two were not separated.
- **Single records still take about 100 ms** when the Java producer's batches overtake each other. With the relay, some took as long for another reason, which was not traced.
- **Greedy clients.** In the suite, six shard threads and the compilers share four cores, and the shards wait for a core 1.7 times as long as they run. A queue inside one broker cannot order that.
- **Replay** reaches the target rate only after the 2 to 4 s in which its budget grows.
