# History checker and load generator

## Problem

A latency figure counts only if every answer was right, so the checker runs inside every benchmark: up to 400,000
messages/s, each read by three groups, for up to an hour, and on 30 hosts at once.

## What to remember per record

The memory figures are arithmetic, for an hour at 150,000 messages/s (540 M records). Only the chosen option was built.

| Option | Memory | Why not |
|---|---|---|
| Log every operation and check afterwards | 30+ bytes for each of 5 operations per record: over 80 GB | The log competes with the brokers for the disk |
| One order-independent hash per partition | constant | Says that something differs, not where; a send that failed but was stored changes the readers' hash only |
| Runs of (sequence, offset) per producer | 16 bytes per batch | Keyed batches hold 1 to 3 records, so it is no smaller |
| **One `int` per offset: producer, low 24 bits of the sequence, acknowledged flag** | 2.2 GB | Chosen |

The first observer of an offset sets the entry with a compare-and-set and all others compare, so it does not matter whether
the read or the acknowledgment arrives first, and no lock is taken per record. Order and uniqueness need no work during the
run: they are one scan of the table at the end. Content needs no memory, because a header checksum selects the payload from
a seeded pool and the reader compares it with that pool.

## Non-idempotent producers

With five requests in flight and retries on, the Java client reorders records by itself: a refused batch is sent again after
a later one was accepted. A checker cannot tell that from a broker's reordering. So this mode sets `retries=0` and requires
order among acknowledged records only. A request that failed may still be appended late, through its old connection.

## Shards

A topic per shard, rather than a shared topic, keeps offsets dense, lets each shard use real groups without reading the
others' traffic, and makes any foreign record a violation. The cost: a partition is written by one shard's producers only.

## Fault windows

Assigning a record to a window by its send time alone misses the records in flight when a stall begins, which are the
slowest. A record therefore counts in every window that overlaps its time in flight.

## The generator's heap

With ZGC's defaults on a 125 GiB machine, the heap grew to 15 GB between collections. Against Kafka with one replica, 150,000
keyed messages/s fell to about 50,000 for about ten seconds at a time, while GC pauses stayed
under 0.2 ms and there was no allocation stall. That points to page faults on new heap memory. With `SoftMaxHeapSize` at about
1 GB, the same run held 150,000. Each side is one run on a machine that other work was loading, so this shows a direction
only. `GeneratorHeap` now sets the option from the load.

## What failed

- `losetup` printed a warning before the device name when the image size was not a multiple of 512, and the warning was
  taken as part of the name, so the device was left attached. Sizes are now rounded and only the last line is used.
- A send that waited 9 s for metadata during a power loss of all nodes was blamed on the generator, because only waits for
  buffer space counted as backpressure. Metadata waits now count too.

## A tail group that falls behind retention

An overloaded shard counted 332 violations and was ended before it named them. Violations are now printed when they occur. A consumer that was
slowed on purpose, with a retention of 3 s, reproduced the likely cause: it is reset to the log start, which looks like any other gap.

Accepting gaps below the final log start, as the read-back does, would accept nearly every gap of a long run. So a gap is `EXPIRED_UNREAD` only if the broker
confirms the deletion at once, and no skipped record is known to have been sent within `retention.ms`. It still fails the run, because the latency would omit those records.
In the reproduction all 40 gaps were of that kind. The age counts from the send, so time in the producer's buffer makes a record look older than it is.
If the last records of a partition expire unread, the group never drains, which is still reported as `UNAVAILABLE`.
