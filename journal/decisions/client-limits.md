# Limits and fairness between clients

## The problem

Single clients halted brokers and controllers: pipelined OffsetFetch requests that were never read (6 GB queued), timestamp lookups
that each copied a batch to the heap, appends to a list setting, 190,000 partitions on 2 GiB brokers, idle connections that took every
descriptor, and a SCRAM proof of the wrong length. Others raised a small client's p99 from under 25 ms to between 1.5 and 16 s. The
budgets of the time counted requests, but not what a request causes, and every queue was first in, first out.

## Memory

| Option | Verdict |
|---|---|
| One counter for everything | Rejected. A replay that fills it would stop Metadata, and long polls would stop writes |
| Reserve each request's worst-case response at dispatch | Rejected. The worst case of OffsetFetch is the whole group memory, so nearly all concurrency would go |
| Pools by kind in one registry, and measuring a response before encoding it | Chosen |

The size of a response is known only after the state has been read. So a connection has one such request at a time, the result is
charged where it is produced, and anything above 64 KiB is encoded on a worker only while its pool has room. The excess is one result
per shard and one response per worker, whatever the number of connections. Large requests are decoded by the same rule.

Waiting requests poll with a growing delay. A queue of waiters would be fair, but needs wake-ups across threads on the release path of
every request. With the earlier fixed 5 ms, 300 waiting connections cost 60,000 timers per second, and each success of the check decoded
the request again.

The cluster's limits come from the heaps that brokers register, because a controller setting cannot know them. A replica took 10 KB
when busy, so the limit is one per 20 KiB.

## Order of work

Start-time fair queueing gives each of N connections 1/N. One client with 200 connections then leaves a bystander 0.5% of a loop, less
than it needs. Client IDs and addresses do not identify a client reliably, so a hierarchy would not help. The chosen rule orders by a
deadline of `now + 2 × previous cost × waiting flows`: cheap tasks pass at any rate, and expensive flows share the rest equally
(`FairExecutorTest`). The estimate may only double per task, since a collection pause inside a cheap task would otherwise send that
connection to the back for seconds.

Netty checks its task quantum only every 64 tasks, so a chain of 1 ms tasks that uses `execute` starves the sockets for 64 ms. A timer
with no delay runs after the next poll, so slices yield with that.

A decompression cannot be suspended without keeping its codec's memory, which is up to 64 MiB for Snappy. Instead it has three tiers
with growing limits, and restarts in the next one. A connection that needed the last tier starts there the next time.

Opening replicas in slices first delayed the report that an image was applied. That would have held back leases and ISR changes for
the whole creation, so each step now follows the latest image and nothing waits for it.

## Keys that collide

The suite's load with long arrays in every API hung a worker for minutes: a Produce request named one topic 60,000 times. Kafka's codec keeps
such arrays in a table with linear probing, sized for at most 1,000 elements, and growing it removes and reseats each element, which is cubic
in the colliding keys. Before workers existed, that would have stopped a shard. The generated code has no hook for comparisons, so a shard
decodes only requests whose tables cannot grow, a worker counts equal hashes where every string is a key and has a timeout otherwise, and the
tables of responses are sized in advance. Names that are chosen to collide can still occupy a request worker for some seconds.

## A healthy disk marked as degraded

The age of the oldest WAL entry ended when the shard had processed its completion. One late shard therefore looked like a stalled disk
to the monitor on another. The age now runs from the hand-off to the WAL thread's report.

## A long admin request timed out after 2 s

While the controller's loop worked, it answered no heartbeat, and the broker dropped both links and failed the call. The request link
now stays while a long call is in flight and the controller is silent on both links, until another controller is active.

## Measurements

The first runs of `bench stress` shared their cores with other jobs at a load average of 35 to 95, so their latencies say little. Thread
CPU time per task showed what remains on a shard: 20 to 45 ms to apply an image that changes or removes a topic of 20,000 partitions.
Young collections took 30 to 120 ms of CPU while 20,000 replicas or hundreds of wide fetch sessions were being allocated.

## On quiet machines

Each run had an 8-core AMD EPYC virtual machine to itself: `taskset -c 4-7 bin/runflat bench stress --cpus 0-3 LOAD`. So four JVMs shared
four cores, and their compiler threads were still busy when a load began. The figures are the checked client's p99 in ms, one per run. Every run
passed its checks, and none degraded a directory or demoted a broker.

| Load | 0a50b8a | 9e95ab2, one shard | faba951 |
|---|---|---|---|
| `none` | 11 | | 11 |
| `delete-segments` | 24 | 12 | 11 |
| `topic-configs` | 35 | 21 | 16 |
| `lookup-one` | 22 | 18 | 19 |
| `expansion` | 39 | 31 | 29 |
| `idle-connections` | 38 | 38 | 30 |
| `metadata` | 112 | 47 | 40 (33) |
| `lookup-many` | 113 | 73 | 71 |
| `describe` | 95 | 71 | 73 |
| `unread-responses` | 100 | 81 | 96 |
| `fetch-sessions` | 717 | 146 | 218 (119) |
| `groups` | 147 | 105 | 133 |
| `every-api` | 113 | 102 | (163) |
| `reconnect` | 344 | 21 | 172 |
| `wide-produce` | 319 | 444 | 234 |
| `create-partitions` | 412 | 324 | 303 (165) |
| `max-replicas` | 668 | 340 | 315 |
| `pipelining` | 350 | 4,653 | 253, 317 |
| `replay` | 367 | 2,753 | 338, 532 |

Figures in parentheses are from 0a60ea5, which has the deadline rule of 9e95ab2. The first column also has the load's virtual threads on all four of the
generator's cores. Limiting them to two took `reconnect` from 344 to 46 ms and changed `pipelining`, `replay` and `groups` little, so the command now does that.

The target of 50 ms is missed for two reasons. With 20,000 replicas or wide requests, young collections copy up to 20 MB and take 30 to 150 ms,
since their threads wait for the shared cores. With `pipelining` (350,000 requests/s), `replay` and `groups`, the load saturates the cores, and each hop of a
record waits for the kernel's scheduler. In most runs the worst second is the load's first.

| JVM options, one run each | `create-partitions` | `fetch-sessions` | `wide-produce` | `every-api` |
|---|---|---|---|---|
| The launcher's | 412 | 717 | 319 | 113 |
| ZGC, with a flight recording | 700 | 1,294 | 528 | 348 |
| Generational Shenandoah | 1,163 | 791 | 348 | |
| Transparent huge pages | 420 | 434 | | |
| Those and `NewSize=8m` | 342 | 209 | 266 | 124 |
| Those and the C2 threads at nice 15 | 229 | 237 | 257 | 75 |

The concurrent collectors need CPU that these nodes do not have. The smaller young generation meets no target and doubled the pause time with 6,000 busy
replicas, so the options are unchanged. The last three rows also have the first backlog rule below.

| Deadline rule | `pipelining` | `replay` |
|---|---|---|
| The previous task's cost | 350, 496 | 367, 344 |
| At least 0.25 ms, and at least the cost since the queue was last empty, up to 5 ms | 52 | 201 |
| That, and the loop idles after each slice for as long as it took | 104 | 9,961 |
| The cost times the tasks since the queue was last empty, up to 16 (one shard) | 4,653 | 2,753 |
| At least 0.25 ms times that count (chosen) | 253, 317 | 338, 532 |
| At least 4 ms after 24 such tasks | 144 | 1,024, 182 |

By cost alone, a connection that pipelines ApiVersions is cheaper than a producer, and passes it. Multiplying was a mistake: a difference between two
deadlines is a wait in real time, so a producer that had once fallen behind waited half a second per turn. The runs vary too much to rank the other
rules. The second looks best, but had one run on an earlier commit, and deserves a repeat.

`fetch-sessions` allocated 1.4 GB in 17 s by copying each replica's listeners for every subscription. The list is now copied only while it is being
notified, and a pass with many new subscriptions gets a quarter of the shard. The two were not measured apart.

In `lookup-many` every request timed out, because 1,200 connections shared the lookups equally. Every second turn now goes to the shortest
queue. The load asks for over ten times what the brokers can search, so most requests still time out: 1,209 responses instead of exactly 1,200.

Creating 6,000 partitions made one leader remove 1,367 followers that were still opening their replicas. They now have 10 s while the partition is empty. That did
not change the p99 of `create-partitions` (324 and 344) or `max-replicas` (340 and 393).

Applying an image still visits every partition of a changed topic in one task, one topic is still created in one step of the controller, and colliding names
can still occupy a request worker for 2 s.

### A mass reconnect

At faba951, `cluster start --controllers 1` on four cores gave each broker one shard. `bench connections --producer-ids 30000 --duration 6s --rounds 5`
ran beside `bench run --rate 3000 --partitions 30 --groups 1 --producers 1`, on two machines. All 10,000 connections were served again after 10 s.
The other client's p99 in the worst second of the first four reconnects was 319, 89, 59 and 47 ms, and 72, 71, 84 and 66 ms.
The command's last step, an unpaced retry by all 30,000 producers, raised it to 856 and 1,270 ms for a second.
