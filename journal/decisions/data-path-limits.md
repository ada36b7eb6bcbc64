# What limits the data path on one machine

**Problem.** Three brokers of 2 cores took 75 to 81 µs per message at 25,000/s (target 55), and 41 to 52 µs with a p99 of 23 to 30 ms at 75,000/s (targets 25 and 15). The profile is flat, and cache misses on
partition state were the suspect. **The targets are still missed.** The shards gained about 4%, and the suspect is not confirmed.

## Method

Whole runs of one build differ by 10%. So each broker of a cluster ran another variant, on one core with uniform keys, in three simultaneous clusters with rotated positions. Cells list the three brokers, in µs of shard time
per message, from 40 to 60 s after the start. Only the rows of one group compare: the clusters shared a disk, which fell behind in the first four groups. The machine has no hardware counters.

| Group | Variant | Shards, µs | Compilers, CPU s in 60 s |
|---|---|---|---|
| 1 | Before | 46.0, 41.6, 45.8 | 21 to 24 |
| | **Own Fetch encoder, and classes instead of lambdas** | 43.3, 43.2, 41.8 | 20 to 22 |
| | Also huge pages for heap and code | 41.2, 40.6, 41.4 | 20 to 23 |
| 2 | Base | 38.2, 37.5, 36.7 | 20 to 23 |
| | `InlineSmallCode=1000` | 38.9, 38.1, 37.3 | 17 to 18 |
| | `FreqInlineSize=100`, `MaxInlineLevel=8` | 40.2, 39.6, 39.4 | 12 |
| 3 | Base | 35.0, 33.0, 33.7 | 21 |
| | No escape analysis, vectorization or unrolling | 34.5, 33.6, 33.8 | 19 to 21 |
| | Uncommon traps, which [delay the first fault](fault-latency.md) | 33.1, 32.5, 32.5 | 20 to 22 |
| 4 | Base | 32.6, 34.2, 32.9 | 20 to 22 |
| | No ahead-of-time profiles, which [help a restart](cold-code.md) | 32.2, 33.5, 31.9 | 14 to 16 |
| | No Netty recycler | 32.5, 33.6, 32.7 | 20 to 22 |
| 5 | Base, 35,000/s of 500 bytes, tmpfs | 35.4, 34.9, 35.7 | 22 |
| | Followers prefetch the state of a message's partitions | 34.7, 35.7, 35.1 | 21 to 22 |
| | Leaders too, for appends, reports and Fetch | 35.0, 35.5, 35.5 | 21 to 22 |

- **Lambdas.** `PerMethodTrapLimit=0` disables the intrinsic of `Unsafe.allocateInstance`, so each capturing lambda costs a native call: 1.5 to 2.3 µs per message in the profiles. About 20 sites now use a class or a field.
- **Alone,** in one cluster with 6 producers and 18 consumers on a busy machine, the encoder took the shards from 135 to 134 µs, and the classes to 130. Both are within that run's noise.
- **Prefetching gains nothing,** so misses on partition state that a prefetch can overlap are not the cost. Cold instructions and the copies' stores remain as untested explanations.
- **No gain either,** within a standard error of 3%, when switched every second: WAL commits at the same instants on all brokers, and cancelling the report timer. [The patches](../../experiments/data-path-variants/README.md) are kept.

## Huge pages were adopted and removed

With them, three alternating runs at 25,000/s used 77, 77 and 72 µs against 83, 78 and 76 for `51f54824`, at the same p99. At 75,000/s they used 37, 36 and 34 against 50, 43 and 39, but the p99 was 30, 92 and 54 ms against 20, 15 and 17.
Further runs of one build sampled the disk and the threads each second:

| Huge pages | Threads merge below | p99 ms | CPU µs | Longest mean disk write of a second, ms |
|---|---|---|---|---|
| Yes | 0.75 cores | 69, 37, 34, 52 | 45, 42, 37, 42 | 1.9, 2.5, 2.0, 2.4 |
| Yes | 0.5 | 32, 32 | 49, 43 | 2.1, 3.2 |
| Yes | Never | 79, 16 | 50, 49 | 0.6, 0.3 |
| **No** | 0.75 | 21, 18 | 51, 46 | 0.4, 0.3 |

The first guess was the merge, but the p99 rose with the disk's latency, also on two threads. Why huge pages would slow this virtual disk is unknown, and two runs without them are weak evidence. They stay off.

**The suspected regression since `662793ca` is not one in cost per message.** At 75,000/s a broker is near the threshold at which its threads merge. With records of 300 bytes, mostly one thread took 42 µs at a p99 of 20 ms,
and two took 49 µs at 17 ms. Alternating with `662793ca`, this code with huge pages took 36 and 35 µs against 39 and 39.

## Where the rest goes

One profile at 30,000/s on tmpfs and a busy machine, in µs. The hooks of transactions and tiered storage have under 0.1 of it.

| Part | µs | Floor at this rate of requests |
|---|---|---|
| System calls of the shards | 13 | 13 |
| WAL, segments and control threads | 15 | About 10 |
| Produce; follower appends; sends, reports and WAL completions | 6; 6; 6 | 3 for all copies and checksums |
| Fetch | 6 | |
| Netty, tasks and timers | 8 | |

The floor is an estimate of 26 of 60 µs. No method of the rest has 1 µs. With 10 producers and 30 consumers, sending responses takes a quarter of the shards' time. Only [fewer, later cycles](shard-cycle.md) have removed a large share.

## Other loads, one run each

| Load | Result |
|---|---|
| Replay with 64 KiB per partition beside 30,000/s | 426 MB/s over 12 s at a tail p99 of 26 ms. In another run it read about 600 MB/s at 19 to 30 ms, after 8 s at about 60 MB/s with a p99 of up to 3 s, whose cause was not found |
| Capacity with records of 100 bytes, 1, 2 and 4 cores | 159,000, 433,000 and 586,000/s. The generator limited the last, so 8 cores remain unmeasured |
| SCRAM and TLS on all listeners | TLS is about 15 of the shards' 106 µs at 15,000/s |
| All groups read from one rack | That broker's shards take 1.5 times the others' time. Each tail Fetch of a follower needs a round trip to the leader |
| `bench operations`, 12 operations, beside Kafka | Producing is faster except with gzip (2.7 against 2.5 s). Java consumers take 0.6 to 1.2 times as long. The largest gap is CPU time for kcat's 1 MB records, 1.8 against 1.3 s |
| JSON records of 1 MB | Compression in the WAL and again in the segment is 6 of 15 ms of CPU time per record, without the compilers |
