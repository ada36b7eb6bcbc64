# Latency budget

## Problem

On 60 brokers p99 was 109 ms against a floor of 26 plus 10 of linger, and the rig used 115 µs per keyed message at 25,000/s and 48 at
75,000/s. The targets were half of each. **They were missed.** This entry says where the time goes and what each change gained.

| Set-up | Machines | Limit |
|---|---|---|
| Small fleet | 6 brokers of 4 cores; 2 load machines with 16 producers (`linger.ms=10`) and 48 consumers; 600 partitions | The load machines were 75 to 83% busy |
| Small rig | 3 brokers that see 2 cores each, and the clients, unpinned on one 8-core machine | Short of CPU. One version varies by 15% between runs |
| Rig | 32 cores, two clusters at once, 2 pinned cores per broker | The shared disk |

## The budget

Means in ms from `runflat_stage_duration_seconds`, on one broker of the small fleet at 30,000 messages/s, in three runs.

| Stage | Mean | Per second |
|---|---|---|
| `append` | 0.4 to 0.5 | 1,190 requests, in 2,120 parts |
| `send` | 2.0 to 2.5 | 2,060 to 2,250 messages |
| `round_trip` | 5.8 to 6.8 | 1,650 to 1,910 reports |
| of which the follower's `report` | 1.8 | 480 commits of 0.6 ms |
| Commit, with the slower follower | 9.9 to 12.0 | |
| `produce_response` | 0.4 | |
| `fetch_read` | 2.4 to 2.9 | 6,600 to 7,000 fetches |
| `fetch_response` | 0.2 | |
| End to end, median | 24 to 30 | |

The broker holds a record for about 14 ms, of which 4 to 5 are the network between brokers. The other half of the median is linger, the
clients' queues and their network. Thread hand-offs, the first suspect, are under 1 ms outside the WAL. Fetches are over half of a broker's packets
and replication is about a third, so one duplex connection per peer could remove about a quarter of the packets at most. It was [built and measured](#what-a-redesign-can-gain) later.

## Roofline

Shares of one broker's samples on the small rig, with one shard and populated memory. The columns are 79 and 38 µs per message.

| Part, % | 25,000/s | 75,000/s |
|---|---|---|
| Shard: socket sends and receives, with loopback TCP, and `epoll` | 20 | 11 |
| Shard: everything else | 48 | 55 |
| WAL thread | 17 | 14 |
| Segment writes and checkpoints | 6 | 10 |
| Optimizing compiler, after 40 s | 5 | 5 |
| Control thread, mostly probes of peers | 3 | 3 |

Copies and checksums need [about 3 µs](cpu-per-message.md#roofline) per message. With 800 Produce requests per second and broker, sockets and
WAL commits need about 25 µs at 25,000/s and 8 at 75,000/s. The rest is Java code, in which no method has 3% and the largest only load a
partition's state. Halving that needs a layout with fewer objects per partition, not fewer wake-ups.

## First writes to log memory

The tail cache grows for a minute or more, and page faults were 15 to 20% of the samples, all on the shards. A page cost 2.2 µs, or 14 µs
where the hypervisor had not backed it yet; as part of a backed huge page it cost 0.15. A thread now populates ahead of the shards.

| Alone | Without | With |
|---|---|---|
| Small rig at 25,000/s, CPU µs; two machines | 108, 98 | 79, 92 |
| The same, p99 ms | 38, 82 | 13, 42 |
| Small fleet, p99 ms; one run each | 146 | 65 |

This helps only until the cache has filled once. The first version took a quarter of a saturated core, so each step now pauses for four times its wait for a core.

## Shard count

| Rig on tmpfs, three alternating runs | p99 ms | CPU µs |
|---|---|---|
| Keyed, 150,000/s: fe0454a, two shards | 24, 24, 22 | 30, 31, 30 |
| All changes, one shard | 78, 81, 68 | 26, 27, 27 |
| Bulk, 200,000/s: fe0454a, two shards | 17, 16, 16 | 14.1, 13.6, 13.5 |
| All changes, one shard | 30, 43, 26 | 12.7, 13.3, 13.0 |

On the disk, at 25,000 and 75,000/s together, one shard used 58, 53 and 73 µs against 85, 82 and 69, and 27, 25 and 35 against 35, 32 and 28. But the
disk set the latency in all runs except the last with one shard, and a slow disk batches events. So the fair figures for one shard are 73 and 35 µs.

| Small fleet; the worse load machine | p50 ms | p99 ms | JVM cores |
|---|---|---|---|
| 30,000/s: fe0454a, four shards | 38, 31, 29 | 86, 68, 62 | 1.35, 1.35, 1.27 |
| All changes, two shards | 30, 28, 25 | 77, 66, 59 | 1.11, 1.16, 1.14 |
| All changes, one shard | 26, 28, 23 | 113, 74, 49 | 1.14, 0.98, 0.88 |
| 60,000/s: fe0454a, four shards | 43 | 1,974 | 1.39 |
| All changes, two shards | 36 | 92 | 1.11 |
| All changes, one shard | 692 | 4,817 | 0.89 |

One shard is the cheapest and fails first, on two cores and on four. The default is one per two cores, but at least two.

## Result with default settings

Three alternating runs each. The rig's 150,000/s was not repeated with two shards.

| Load | p99 ms, fe0454a | Now | CPU µs, fe0454a | Now |
|---|---|---|---|---|
| Small fleet, 60,000/s; the worse load machine | 100, 99, 2,998 | 84, 85, 83 | | |
| Small rig, keyed, 25,000/s | 24, 36, 42 | 26, 36, 40 | 118, 120, 119 | 117, 121, 116 |
| Small rig, keyed, 50,000/s | 82, 76, 106 | 61, 53, 65 | 60, 60, 62 | 63, 61, 62 |
| Small rig, bulk, 80,000/s | 14, 13, 12 | 13, 13, 311 | 20, 19, 17 | 19, 19, 19 |

**On two cores the CPU per message is unchanged.** The gains of this entry only offset what was added since fe0454a; before them, single runs had 124 µs against 114 at
25,000/s, and 44 against 39 at 75,000/s. The cause of the 311 ms is unknown.

## Batching

[One run](../../experiments/batching-variants/README.md) changed variants every 4 s, four times each, with one shard. CPU excludes the compilers.

| Small rig, CPU against the base | 25,000/s, two machines | 60,000/s |
|---|---|---|
| Sends 4 ms apart | −3%, −3% | −7% |
| Sends 0.25 ms apart per busy partition, up to 4 ms | −11%, −6% | −3% |
| Commits 2 ms apart | −7%, −3% | −7% |
| The last two (chosen) | −13%, −7% | −9% |
| Shards poll once per ms | −11%, −3% | −3% |
| Sends 4 ms apart, commits 2 ms apart, and that polling | −17%, −16% | −6% |

The chosen pair did not raise p50 there, and should add 1 to 2 ms on idle cores. Both apply only while many partitions are busy, so a producer that waits for each
acknowledgment keeps its rate. A full message no longer waits; that was not timed alone.

| Small fleet, two shards; the worse load machine | p50, p99 ms | JVM CPU |
|---|---|---|
| Base | 28, 68 | |
| Fetch responses 12 ms apart; 20 ms | 30, 65; 33, 61 | −2%; −5% |
| Polling once per ms; per 2 ms | 33, 71; 33, 64 | −12%; −19% |
| Commits 2.5 ms apart | 29, 63 | −5% |
| Fetches 15 ms, sends 5 ms and commits 2 ms apart, and polling | 33, 57 | −24% |

Polling and paced fetches trade 2 to 5 ms of p50 for less CPU, so they are not in the product.

## Without a gain

- **Scheduler slices.** Shards waited for a core about as long as they ran. A slice of 0.1 ms for the shards and the WAL thread, and `SCHED_BATCH` for
  the compilers and the background thread, left p99 at 54 ms against 57, and 47 against 43.
- **Less inlining** cut the compiler from 7 to 10% of a core to 3 or 4%, and the shard used as much more.
- **Huge pages for the heap, with compact headers,** gave 49, 54 and 51 µs against 59, 54 and 54 at 50,000/s, which is within the variation.

## What a redesign can gain

Twelve brokers of 4 cores and six load machines of 8 ran a fifth of the fleet: 1,200 partitions, 60,000 messages/s, and five producers and 15 consumers per load
machine, which gives each broker the fleet's 120 client connections. First, two runs removed a whole part of the path, to bound what any change to it could gain.

| One run each; the median load machine | p50 ms | p99 ms | JVM cores | Bounds |
|---|---|---|---|---|
| fe0454a, four shards | 36 | 86 | | |
| Default, two shards | 36 | 81 | 1.06 | |
| Four shards | 40 | 83 | | |
| One shard | 31 | 71 | 0.83 | A Fetch that never changes shards, and every other hand-off between shards |
| One copy of each partition | 19 | 40 | 0.98 | Any change to replication |

So pushing committed batches to the consumer's loop can gain at most an eighth, and it was not built. Halving the p99 needs replication that takes no time at all.
A broker's machine is 55 to 65% busy, of which the JVM is under half and the network's tunnels are the rest. Shards wait for a core as long as they run, and a round trip
to a follower takes 6 ms beside the follower's own 2.4.

Replication has the larger share, so the [duplex connection](../../experiments/duplex-replication/README.md) was built. Each table is one run that changed variants every 4 s, three times
each. The figures are medians over seconds and load machines.

| Sockets as in the product | p50 ms | p99 ms | JVM cores | Machine cores |
|---|---|---|---|---|
| Base | 34.5 | 72 | 1.00 | 2.32 |
| Shards spin for 1 ms before they sleep | 34.9 | 70 | 1.31 | 2.63 |
| Fetch responses 15 ms apart | 37.1 | 73 | 0.98 | 2.28 |
| Sends and commits 1 ms apart | 35.7 | 82 | 1.02 | 2.35 |
| The last two | 37.9 | 77 | 1.04 | 2.35 |
| Sends at once, commits 0.5 ms apart | 36.9 | 87 | 1.02 | 2.35 |

| One duplex socket per peer | p50 ms | p99 ms | JVM cores | Machine cores |
|---|---|---|---|---|
| Writes at once | 34.1 | 71 | 1.04 | 2.29 |
| Writes 2 ms apart | 36.4 | 77 | 1.04 | 2.27 |
| The same, and sends 1 ms apart | 33.9 | 71 | 1.04 | 2.28 |
| Writes and commits 1 ms apart, sends at once | 35.5 | 71 | 1.05 | 2.27 |

**Neither fewer packets nor shorter timers moved the latency.** Time saved in one wait reappears in the queues of the tunnels, and the duplex socket's hand-offs between shards
cost what its shared packets save. It would also need a new protocol version and would let one shard delay another's replication, so it stays out of the product.

## Capacity by cores

```sh
bin/runflat bench run --cpus 0-31 --brokers 1 --controllers 1 --broker-cores 8 --dir /dev/shm --partitions 300 --producers 10 --groups 1 --group-members 6 \
  --rate 2000000 --producer-property batch.size=32768 --producer-property buffer.memory=16777216 --warm-up 12s --duration 8s --skip-read-back
```

Three replicated brokers of 8 cores would leave the generator too few, so this has one, of `7286e698`. In an overload the producers' batches grow, so these are not rates at a low latency.

| Cores, one run each | Messages/s | CPU µs per message |
|---|---|---|
| 2 | 312,924 | 6.2 |
| 4 | 510,042 | 6.1 |
| 8 | 973,985 | 5.2 |

With one record of 200 bytes per batch, the rates were 217,000, 206,000 and 241,000, and the broker left cores idle. The likely limit is that a request carries one batch of the busiest partition.

## Large batches

With brokers of one core, compression and its second write made producing 500 MB of JSON take 7.7 s against fe0454a's 1.6 s, and 1 MB records 5.7 against 1.8 s.
The WAL now stops compressing while that limits its rate. With the population's pause, they took 3.0 to 4.5 s and 2.1 s. A profile of the rest
has 35% in the optimizing compiler, 8% in compression and 6% in page faults.

| Seconds, two runs each | Now | fe0454a | Kafka |
|---|---|---|---|
| Java, 1 KB, produce; 2 cores, one shard | 1.9, 2.7 | 1.6, 2.4 | 4.9, 5.2 |
| Java, 1 MB, produce | 1.6, 1.7 | 1.8, 2.2 | 3.1, 3.7 |
| Java, 1 MB, consume | 0.9, 1.7 | 0.7, 0.7 | 1.1, 1.2 |
| kcat, 1 KB, produce; 1 core | 1.6, 1.7 | 1.0, 1.2 | 5.2, 5.7 |
| kcat, 1 KB, consume | 1.3, 1.3 | 1.1, 1.3 | 2.4, 2.4 |
| kcat, 1 MB, produce | 1.6, 1.9 | 1.7, 1.9 | 4.4, 4.9 |
| kcat, 1 MB, consume | 0.4, 0.8 | 0.5, 0.6 | 1.1, 1.3 |

The earlier deficit with librdkafka consumers did not reproduce. These runs did not keep the page cache full, which penalizes Kafka's writes on these machines,
so they show no lead on 1 MB records. Bulk at 200,000/s has a p99 of 16 ms on tmpfs, so its high p99 on the rig is the disk's synced rate, for which Kafka does not wait.
