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
| Each shard started 1,000 clients per second whatever its load, and shards share a thread | That rate only while the pacer's timer is at most 2 ms late, and otherwise 200 per broker. A listener accepts 4,000 in all | See below |
| Moving a loop removed its sockets from Netty's map in ascending order, which is quadratic. A quiet half second then moved them back | Descending order, and no merge above 1,000 sockets | Profile samples in moves: 81, then 26 |
| Each ApiVersions response rebuilt the list of APIs | One shared list | Samples in the handler: 135, then 81 |
| Each producer had a validation queue per shard | Created on first use | Live heap with 12,000 producers and 2 shards: 77.8, then 73.9 MiB |
| TLS listeners accepted 1,000 per second however slow the handshakes, and signed for clients that had timed out | They accept on the handshake loop, and close a socket whose client has closed it | With a 4,096-bit key and 9,000 clients: 9.5, then 6.1 ms of handshake CPU per served client. Neither version served all within 50 s |

The pacing, with 4 shards on 2 threads, in alternating runs that include the other changes. The figures are those of the established clients, in ms.

| Load of the machine | Producers | Before: p50; p99 | After: p50; p99 | All connected after, s |
|---|---|---|---|---|
| 50 to 70 | 15,000 | 12; 146 and 7; 103 | 6; 113 and 8; 117 | 8 and 7, then 6 and 6 |
| 110 to 130, with a first version whose minimum was 125 per shard | 36,000 | 753; 4,877 and 777; 5,159 | 109; 1,522 and 3,049; 9,943 | 20 and 22, then 18 and 25 |

**The pacing's gain is within the noise.** The second row shows that a minimum per shard still saturates a starved broker, so it became one per broker. Only `ConnectionPacerTest` shows the rule by itself.
[docs/sizing.md](../../docs/sizing.md#connections) has the larger runs. In that of 144,000, the brokers ran at the minimum rate throughout. The run of 300,000 took 15 GB.

## Wrong guess

A generator with thousands of connects in progress on one starved thread completes none for seconds, which looked like a slow broker. It now has a limit, of 600 to 1,500 per process in most runs.

## What remains

- A run on idle cores. The collections alone probably hold the p99 near 50 ms: a connection has 5 KB in about 80 objects, and a pause copies all the new ones.
- Closes are not paced.
- After a rack's loss, the leaders and thus the connections were spread unevenly, and `max.connections=19600` refused 5,000 of 144,000.
