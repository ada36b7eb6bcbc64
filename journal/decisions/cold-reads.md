# Cold reads: admit what a response can take, and wait only for slow clients

## Problem

A Fetch started a read for every partition that was not in memory, returned as soon as it had any records, and left the results to a cache. Testers (models) showed three consequences on real processes:

- A consumer that returned later than the cache kept its result [never advanced](../bugs/apps-5-slow-consumer-never-gets-cold-partition.md), also [in the store](../bugs/tier-4-replay-starves-slow-consumer.md).
- More results than fit the cache evicted each other, and were [read 25 to 78 times](../bugs/load-6-replay-rereads-evicted-batches.md).
- Queued reads had no bound and [exhausted the heap](../bugs/load-7-queued-cold-reads-exhaust-heap.md).

Live records in the same Fetch must still not wait for a stalled disk or store.

## Rules

1. A source asks the Fetch before it starts a read (`ReadRequester`). The Fetch admits what its response can take, per source, in the order in which the partitions began to wait. So a stalled source holds only its own share.
2. A client that returns within 250 ms waits for nothing, since every cache keeps a requested result for at least 500 ms. Any other Fetch, and the first of a connection, waits up to 500 ms and reserves response space for its reads.
3. If a result was loaded and is gone, the source works but is slow. The repeated read has priority, and the Fetch waits up to 5 s for it. So do the next 32 Fetches for all their reads, unless their client is quick and has live records.
4. A read that is overdue is not waited for again, nor are later reads of its source.
5. Read-ahead stops while more than a fifth of the delivered bytes were evicted unread (`ReadAheadCredit`). Reads then have the size of the demand.
6. Reads are canceled with their session. Each source bounds its queue.

Losing a session makes the next Fetch wait, so it costs time and not progress.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Longer retention in the caches | The [previous fix](../bugs/waits-for-the-object-store.md). It fails for a slower consumer or less memory |
| Every Fetch waits for its reads | A store with 100 ms per request would add 300 ms to each tail read of a consumer that also replays |
| Wait as long as the client was absent | A load that takes between one and two absences is lost every time, and a stalled store would slow the live partitions for as long as it lasts |
| Keep the results in the session | Memory would grow with the idle consumers, and Java 3 drops partitions from its session |
| Serve completed reads before all other partitions | A partition with an oversized batch would never be first in a response |
| The rules above | |

## Measurements

On four shared cores, one broker, against 0.4.0. The first four rows are single runs.

| | 0.4.0 | Now |
|---|---|---|
| Disk bytes per delivered byte, 300 partitions with batches of 1 MB | 34.5 | 1.2 |
| Polls with records of an evicted partition, beside two replays | 0 or 1 of 15 | 15 of 15 |
| Fetches of 3,000 cold partitions at different offsets | Exit after 540 to 700 | 2,000, with 38 MiB of live heap |
| Replay of 1,500 MiB in 300 partitions, MiB/s, and the tail's p99 meanwhile | 194, 39 ms | 242, 45 ms |
| The same with `max.partition.fetch.bytes` of 64 KiB | 168 and 132, 31 and 35 ms | 115, 114 and 128, 37 and 37 ms |

[replay-throughput](replay-throughput.md#small-fetches) traces the loss with 64 KiB.

## Wrong guesses

- Overdue reads were first meant to leave the Fetch's share, so that a stalled store could not block the disk. On a disk that is only slow, that adds reads without bound. Shares per source solve both.
- Each new read was first awaited by itself. With a stalled source and three shards, that delayed the live records by 6 s in total, hence the second half of rule 4.
- The store's credit first counted chunks that a client had requested and abandoned. That stopped the read-ahead of an unrelated replay, which took 7.7 instead of 3.3 s in `RemoteLogTest`.

## Limits

- A slow client with live records that reconnects for every Fetch still depends on the cache if a load takes over 500 ms. So does any slow client if a repeated read takes over 5 s.
- The ratio of 1.5 assumes a `max.partition.fetch.bytes` near the 128 KiB of a compressed block or above, once the readers outnumber the cache's windows. Small batches of a shared file cost a block each until it is sorted.
