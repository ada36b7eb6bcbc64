# Many producers that connect at once

## Problem

300,000 idempotent producers should connect within 60 s while established clients keep a p99 of 50 ms. With 0.3.0, that p99 was 10 s while 102,000 connected.

All runs used [one generator](../../experiments/connection-storm/README.md) and tmpfs, on 6 cores that also ran builds. The machine's load average was 50 to 170 on 32 cores, and a process had at most 20,000 descriptors.
So CPU times can be compared, and latencies only roughly.

## Profile

One of three brokers took 12,000 connections. Its shards used 9.7 s of CPU, including the established load, and its compilers 7.6 s. No step of a request stood out except ApiVersions.
Young collections came once per second and copied about 8 MB of new connections each, in 24 ms of CPU and 40 to 70 ms of wall time. A TLS handshake took 1.1 ms.

## Changes

| Cause | Change | Its own effect |
|---|---|---|
| Each shard started 1,000 clients per second whatever its load, and shards share a thread | That rate only while the pacer's timer is at most 2 ms late, and otherwise 200 per broker. A listener accepts 4,000 in all. Both maximums were then lowered | See below |
| Moving a loop removed its sockets from Netty's map in ascending order, which is quadratic. A quiet half second then moved them back | Descending order, and no merge above 1,000 sockets | Profile samples in moves: 81, then 26 |
| Each ApiVersions response rebuilt the list of APIs | One shared list | Samples in the handler: 135, then 81 |
| Each producer had a validation queue per shard | Created on first use | Live heap with 12,000 producers and 2 shards: 77.8, then 73.9 MiB |
| TLS listeners accepted 1,000 per second however slow the handshakes, and signed for clients that had timed out | They accept on the handshake loop, and close a socket whose client has closed it | With a 4,096-bit key and 9,000 clients: 9.5, then 6.1 ms of handshake CPU per served client. Neither version served all within 50 s |

The pacing, with 4 shards on 2 threads, in alternating runs that include the other changes. The figures are those of the established clients, in ms.

| Load of the machine | Producers | Before: p50; p99 | After: p50; p99 | All connected after, s |
|---|---|---|---|---|
| 34 to 40 | 36,000 | 12; 184 and 22; 258 | 12; 118 and 13; 174 | 9 and 10, then 10 and 10 |
| 50 to 70 | 15,000 | 12; 146 and 7; 103 | 6; 113 and 8; 117 | 8 and 7, then 6 and 6 |
| 110 to 130, with a first version whose minimum was 125 per shard | 36,000 | 753; 4,877 and 777; 5,159 | 109; 1,522 and 3,049; 9,943 | 20 and 22, then 18 and 25 |

The gain is clear only in the first row. The last shows that a minimum per shard still saturates a starved broker, so it became one per broker. 
A timer cannot foresee a collection, so the maximum rate matters more. With 36,000 producers on three brokers, one figure per run:

| Starts per broker and second | Accepts per second | Load of the machine | p99, ms | All connected after, s |
|---|---|---|---|---|
| Up to 4,000 | 4,000 | 37 to 40 | 118, 174 | 10, 10 |
| 500 | 1,000 | 26 | 27, 27 | 26, 27 |
| 500 after a burst of 600 | 2,000 | 26 to 29 | 55; 51 with TLS | 23; 28 with TLS |
| 500 after a burst of 1,000 (chosen) | 2,000 | 35 to 60 | 83, 63; 74 with TLS | 22, 22; 33 with TLS |

Only the second row met the goal, and the machine's load confounds its lead. It was not chosen because a replication connection on a shared listener would wait 4 s behind a full backlog of 4,096, which is its timeout,
and because a few hundred clients would take a second. The price of the limit: 10,000 clients of one broker need 18 s instead of 6 (derived).

[The last section](#the-larger-runs) has the larger runs. In that of 144,000, the brokers ran at the minimum rate throughout. The run of 300,000 took 15 GB.

## Wrong guess

A generator with thousands of connects in progress on one starved thread completes none for seconds, which looked like a slow broker. It now has a limit, of 600 to 1,500 per process in most runs.

## Failover with many partitions

12 brokers with 50,000 partitions on these 6 cores, one run: a broker kill 2.5 s, a rack kill 6.1 s and a full restart 48 s, with 5.2 KiB of heap per replica. The restart took about 270 CPU-seconds, of which the compilers had 129.
The one quadratic step in its profile, the search for the next catch-up stream, had 4% of a broker's samples and is now a sort per message. That change was not timed alone.

## What remains

- A run on idle cores. The collections alone probably hold the p99 near 50 ms: a connection has 5 KB in about 80 objects, and a pause copies all the new ones.
- Closes are not paced.
- After a rack's loss, the leaders and thus the connections were spread unevenly, and `max.connections=19600` refused 5,000 of 144,000.

## The larger runs

These [idempotent producers](../../experiments/connection-storm/README.md) connected on 6 cores that the brokers shared with the clients and other work.
Established clients missed the goal of a p99 of 50 ms, and no run had 300,000 with TLS. The last two rows precede the limit of 500, which they did not reach.

| Brokers | Producers | All acknowledged after | Established clients' p99 meanwhile |
|---|---|---|---|
| 3 | 36,000, two runs | 22 s | 63 and 83 ms |
| 3 | 36,000, with TLS | 33 s | 74 ms |
| 12, short of CPU | 144,000 | 62 s. After a rack's loss, 43,000 of its 48,000 were back in 31 s, and `max.connections` refused the rest | 1.0 s |
| 27, short of CPU | 300,000 | 72 s | 11 s |

A TLS handshake with a 2,048-bit RSA key takes 1.1 ms on one thread.
