# 6,000 busy replicas

## Problem

With 6,000 busy replicas on each of three brokers of 2 cores, at 50,000 messages/s, the p99 was [297 to 995 ms](state-of-any-size.md#6000-busy-replicas-on-separate-machines),
against 198 to 243 ms on fe0454a. The target is 50 ms. The first suspect was the checkpoint, which writes and syncs every log.

## Where the time went

Brokers were pinned to 2 cores of separate 4-core machines. Their hosts took 5 to 20% of a core, and at times 60%, so this set-up gave profiles and no usable latency: 300
partitions had a p99 of 250 ms there. On machines of 2 cores the network's tunnel took another 0.5 cores, and every build collapsed.

The checkpoint was not the cause. Its one `syncfs` took 0.07 to 0.14 s every 7.5 s, and WAL writes averaged 0.8 to 1.3 ms. The brokers were short of CPU, and divided it badly.

| Finding on 43dbb9b | Evidence | Change |
|---|---|---|
| Client work got one slice of 0.5 ms per turn of the loop. Replication reads have no such limit, and made a turn last tens of ms. fe0454a has no slices | The slowest broker's `append` stage took 576 ms, while its follower `report` took 30 ms and it served under 9 fetches a second | A slice lasts as long as the loop's other work before it |
| The ticker visited every leader with a pending append every 20 ms, so its cost rose with the latency | 9% of the samples; a sixth of the shards' | A round of over 128 tasks is spread over up to four ticks |
| Chunks started at 4 KiB and changed size as flushes varied, so the allocator returned pages and faulted in others | Page faults 7%, `madvise` 4% | Chunks have the size of a log's share of an eighth of the budget: 32 KiB here. No page is returned below the budget |
| Each append stored a young object in an old one: the journal's entry list, the hash sets of chunks, each stream's current message | G1's refinement 8 to 15% of a core; 40 pauses of 22 to 33 ms on average in 25 s | Journals refer to entries by sequence, chunk lists are intrusive, and the message is a local variable |
| Every flush gathered and sampled incompressible batches | 2 to 4% | [A backoff per log](segment-compression.md#incompressible-data) |

| Cumulative, one run each | Warm-up | p50 ms | p99 ms of the load shards | Mean pause, ms | Ticker, % of samples |
|---|---|---|---|---|---|
| 43dbb9b | 35 s | 897 (one shard) | 13,697 (one shard) | 23 to 33 | 9 |
| Slices of up to 10 ms, and ticker rounds | 35 s | 291 to 324 | 1,802 to 7,733 | 19 to 34 | Under 3.5 |
| Larger chunks, no references from journals | 35 s | 127 to 132 | 745 to 1,098 | 12 to 19 | |
| Slices of up to 50 ms, resident pages, the backoff | 55 s | 77 to 79 | 350 to 371 | 12 to 16 | |

The hosts' noise is as large as some of these steps, and the last row also had a longer warm-up. The slices and the ticker were not timed apart.

## Result

One otherwise idle 32-core machine ran [`experiments/many-replicas/run`](../../experiments/many-replicas/README.md), with the builds alternating. No run had a violation.

| Build | p50 ms | p99 ms | p99.9 ms | Broker CPU, % of a core | Client retries |
|---|---|---|---|---|---|
| fe0454a | 10.4, 8.3, 9.0 | 75, 41, 34 | 142, 68, 48 | 149, 147, 147 | 0 |
| 28a25478 | 13.5, 10.8, 10.8 | 52, 45, 43 | 81, 87, 76 | 144, 133, 138 | 301, 303, 138 |

**Two runs of three meet the target.** These runs do not rank the two builds by p99; the median is 2 to 3 ms higher, probably from the [longer send and commit
intervals](latency-budget.md#batching). fe0454a is also far below its earlier 198 to 243 ms, so much of that figure was the machines and the clients. 43dbb9b was not run here.
On a shared machine with a load average of 22 to 35, single runs gave 206 ms for it, 118 for fe0454a and 92 to 146 for the result.

The limit is the brokers' CPU: 70% of two cores, with collections of 12 to 16 ms twice a second. The shards have two thirds of the samples, and no method has over 4%.

## Without a gain

| Tried, one run each | Result |
|---|---|
| ZGC | The shards used 96 to 109% of a core instead of 66 to 83%, and the p99 stayed at seconds |
| Huge pages for the heap, with compact headers | 125 to 149% of a core against 123 to 154%; the same latency |
| No concurrent refinement | It saves the refinement's CPU, and the latency did not change |
| `NewSize=128m` | Refinement fell to 3% and the total pause time by half, but each pause took 20 to 26 ms instead of 12 to 16. The p99 was the same, and a small heap cannot afford it |

Longer WAL retention was rejected by arithmetic. A checkpoint every 7.5 s writes about 5,000 segments, or 670 a second. Without any checkpoint, the 307 MB that may wait for a
flush hold 51 KB per log, so flushes of the larger half would be about 77 KB, or 650 a second. Halving that needs twice the memory, which is the reserve for a stall, and triples the replay
after a crash. It would save about 8% of a core. Only a file that holds runs of many logs removes this cost, and that is a new format.

## Side effects

- With over 128 active leaders on a shard, a follower's lag and a stalled partition are noticed up to 140 ms later.
- The client retries that were unexplained are the [early answers for a stalled partition](connection-isolation.md), which fe0454a lacks. A hiccup of one follower shard causes them. They were under 0.1% of the messages.
- A scrape of `/metrics` takes 0.24 s with 6,000 replicas, on its own thread. On saturated cores, the first two raised the p99 of the next seconds to 300 to 600 ms, on fe0454a too.
