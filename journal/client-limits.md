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
