# What grew too fast: partitions, connections and groups

The set-up and the current figures are in `docs/operations/sizing.md`. Single runs on virtual machines, unless a count is given.

## 6,000 busy partitions per broker

CPU per message was never the problem: on uncapped disks it was 106 µs at 300 partitions and 109 to 120 µs at 6,000. The first
collapses, with a p99 of 24 to 37 s, were probably the generator's: a Java producer visits every partition in each iteration and
takes one 16 KB batch from each, so the hottest key starves. With uniform keys the p99 was 1 s.

On volumes capped at 3,000 IOPS, at 50,000 messages/s, the broker had its own limit. A checkpoint starts at 400 MB of WAL and
must write and sync 6,000 files before the WAL reaches 1 GiB, which is 12 s. When it lost, the WAL stalled and the health monitor
marked a healthy disk as degraded.

| Change, cumulative | Brokers degraded, of 3 | Worst shard's end-to-end p99 |
|---|---|---|
| None, two runs | 1, 3 | 4.7 s, 18 s |
| Syncs in groups of 32, paced as one operation each instead of four | 1 | 2.5 s |
| 32 flushes in flight per shard instead of 4, within the same bytes; two runs | 0, 2 | 0.6 s, 5.6 s |
| A log's first chunk is sized by its last flush | 2 | 7.3 s |
| The WAL may grow to 4 GiB while a checkpoint is late; three runs | 0, 0, 0 | 0.3 s, 1.1 s, 0.4 s |

The last row also moved from an 8 GiB loop volume to the machine's large one, which the larger WAL needs. Its checkpoints were no
faster and its WAL reached 1.2 to 2.3 GB, so the old limit would have been hit there too.

- The first guess was that the syncs dominate. A debug line showed 6 to 15 s for the flushes and 2 to 5 s for the syncs in a first
  checkpoint.
- The one good run with deeper queues looked like the fix, and was within a second of failing. Neither of the first two changes
  has a gain that is clear of the noise; the headroom does.
- Chunk sizing cut the live objects from 2.1 to 2.6 million to 1.5 to 1.8 million, and the heap from about 140 to 105 MB. It did not
  shorten the GC pauses, which was its purpose.
- `syncfs` was measured and not used. For 2,000 extended files, consecutive `fdatasync` calls took 0.54 to 0.7 s and one device
  flush each; `syncfs` took 0.01 s on one volume and 0.6 s on another. It also waits for the dirty pages of other processes, which
  would mark a shared disk as degraded, and it would remove only a third of a checkpoint.

Left: while checkpoints run without a pause, the WAL is often above the share at which catch-up stops. A late checkpoint also
lengthens the replay after a crash. A layout that packs many slow partitions into one file would remove the cost per partition.

## 10,000 reconnects at once

The broker survived from the start, but took all new connections in a few turns of its event loops. A record needs several turns,
so each established client waited several times for all of them.

| Accepting | All served after | Other clients' p99, worst second of each reconnect |
|---|---|---|
| Unpaced | 2.2 to 3.0 s | 1.3 to 1.7 s |
| Four per turn of the connection's loop | Not measured | Not measured; a new client waited 11 s while the loops were saturated |
| 1,000 per second and loop (chosen), three runs | 5.6 to 6.1 s | 39 to 258 ms |

Pacing by turns starves new connections exactly when turns are long. The fixed rate is simpler and has a floor. The queue is the
kernel's backlog, which takes no file descriptor. Closing 10,000 connections is still not paced, and neither are the requests of
established ones: 10,000 unpaced producers delay everybody by seconds.

Requests for producer IDs polled every 50 ms for a reserve of 2,000, and 22,226 of 300,000 were refused and retried. With a queue
that is served when a block arrives, none was.

`max.connections` had no limit by default, so clients could take the descriptor that a segment write needs. That was found by
reading, not by a failure.

### A second attempt

Probes beside the load measured the network's round trip, the event loops' delay, and the time to open a replication connection.
The network stayed below 20 ms. The loops were late at the start of a reconnect, when 10,000 sockets close, and most in a JVM's first
one, during which C2 takes a core for 2.5 s. Young collections then copy the new connections, in pauses of 10 to 50 ms. Metadata
responses were 64% of the allocation.

Two changes remain. Responses share each topic's partition list. `ConnectionPacer` starts client connections after their protocol is
known, so the listener can accept faster and a replication connection passes the waiting clients. Times are ms, with three rounds a run:

| Version | Runs | p99 of a load period | Other clients' worst second of a reconnect | Longest replication connect |
|---|---|---|---|---|
| Separate machines, before | 4 | 21 to 48 | 34 to 157 | 2,231 to 3,459 (3 runs) |
| Accepting 8,000 per second and loop | 1 | 28 to 51 | 226 to 594 | Not measured |
| Accepting 2,000 (chosen) | 3 | 22 to 36; 52 to 103 in one run | 39 to 114 | 1,056 to 1,981 |
| The same with `MaxNewSize=48m` | 2 | 27 to 76 | 56 to 322 | 1,048 to 2,074 |
| Before, with ZGC | 1 | 25 to 56 | 77 to 203 | Not measured |
| Before, with `NewSize=192m` | 1 | 15 to 29 | 58 to 126 | Not measured |
| One 8-core machine over loopback, before | 6 | Median 25; 1 of 18 above 50 | 22 to 254, median 55 | Not measured |
| The same, chosen | 6 | Median 28; 4 of 18 above 50 | 29 to 272, median 63 | Not measured |

A replication connection waits half as long, and all clients are served about 0.4 s sooner. **Latency did not improve, and may be slightly
worse.** The machines' noise is larger than the difference: the median latency of one build moved between 9 and 22 ms within ten minutes.

Accepting as fast as possible fails because registration and the collector's copying then add to the burst of closes. Pacing the closes
was not built: Netty closes a reset socket inside its read, and epoll reports an established connection behind all the resets. Only a
separate inter-broker listener keeps replication out of the clients' backlog entirely.

## The heap of consumer groups

| Option | Verdict |
|---|---|
| Counts of groups, members and offsets | They bound no heap: one offset may carry 4 KB of metadata, and one member megabytes |
| A byte limit per offsets partition | Strict for followers too, but a fiftieth of the budget refuses one large group on an otherwise empty broker |
| A byte limit per broker, checked by coordinators | Chosen. A follower can exceed it if the partitions that it follows are much fuller than the rest of their leaders' |

New groups stop at three quarters, so that a client that leaks groups cannot keep an existing group from replacing a member. On a
real broker, filled with groups of 100 offsets until it refused, the estimate was 50.3 MB and the live heap had grown by 41.3 MB.

## The controller

It met its targets at 60 brokers without a change. Simulated brokers that decode all metadata would need 12 million partition
objects for 200 brokers, and would measure the generator, so they only count versions. With 200 brokers the rate was 6,400 to
12,100 changes/s on 8 shared cores, and 18,300 in one run on 16. The cause was not isolated.
