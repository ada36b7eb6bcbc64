# The request pipeline and fetch sessions

## Problem

Keyed traffic puts one 1 KB record in each batch and up to hundreds of partitions in each request. A 2-core broker must
take 25,000 to 50,000 such batches a second and deliver each three times, so the protocol layer can spend a few
microseconds per batch. Kafka handles one request of a connection at a time, which caps `acks=all` at one request per
commit latency. A connection lives on one shard's loop, but its partitions belong to all shards.

Unless a section gives numbers, its options were compared by reasoning and only the chosen one was built.

## Connections

Requests are dispatched as they arrive and answered in order. Whichever thread completes a request encodes the response
and schedules one write task, which flushes everything that is ready.

Stopping all reads at the memory limit deadlocks once incomplete frames hold all the memory. Reserving the declared size
avoids that, but lets four bytes reserve 100 MB. So memory follows the bytes received, one connection at a time may exceed
the limit to finish a large frame, and small requests always get through.

The generated decoders allow a million elements per array and any number of arrays, so a request could expand about a
hundredfold on the heap. `RequestReader` caps both. It also leaves records in the frame and keeps only their positions.

## Produce

A request becomes one task per shard, and one object per batch that is also the append's callback.

| Option for validating compressed batches | Cost |
|---|---|
| Always on the loop | A 2 KB zstd batch can expand to 64 MiB and stall the shard |
| Always on a worker | Two thread handoffs for each small request |
| A resumable parser that yields | A state machine around four blocking streams |
| **On the loop up to 256 KiB of output, the rest on a worker** | One batch is decompressed twice |

The first version counted only output bytes. That missed thousands of tiny compressed batches, each of which opens a
native stream, and 100 MB of uncompressed 7-byte records. Both now go to the worker too. Snappy needs its own check,
because the library allocates the size that a block declares before any limit on the stream applies.

### Retries without idempotence

If batch 1 is refused and the pipelined batch 2 is accepted, the retry of 1 lands after 2. The broker cannot see which
requests were sent before the client read the refusal.

| Option | Problem |
|---|---|
| Close the connection | Loses the leader hint and the other partitions' results |
| Refuse until the pipeline is empty, or let each refusal extend the fence | A producer that never retries and never pauses is refused for ever |
| Refuse until the same batch returns | The same, and a client may build its retry from other records |
| **Refuse until the same checksum returns, or until 50 ms after the refusal was written** | A batch that is in transit for longer can still overtake. Only idempotence closes that gap |

## Fetch

A session belongs to its connection, because clients start a new one after reconnecting. That removes the shared cache,
its lock and its eviction policy. Clients without sessions get one internally: their full request is compared with the
previous one, and a partition whose offset equals its known high watermark is not touched.

Each partition has one listener for the session's lifetime, which puts it in its shard's ready queue. A timer outlives its
request and is reused, so a busy consumer schedules about two a second.

| Option for reading from several shards | Handoffs from a commit on another shard to the write | Byte limit |
|---|---|---|
| Shards notify the connection, which asks them to read | 3 | Split in advance |
| Shards read when they wake and push the data | 1 | Shared counter; data that misses the response is dropped or kept for the next |
| **The operation moves to the shards that have data** | 1 | Exact, since one thread owns it at a time |

The chosen design visits shards one after the other. That suits 2 to 4 shards. With many busy shards, the visits add their
queueing delays, which has not been measured.

Batches are copied once from the log into chunks. Ranges of 4 KiB or more are written from there, and smaller ones are
copied again between the response's fields to keep the gathering write short. The threshold is an estimate.

A partition that gets no bytes keeps its position in the queue, and the first shard rotates after each limited response.
Otherwise a batch above the partition limit, which may only come first in a response, could starve behind a busy partition.

Before a new leader's marker commits, its high watermark can be lower than one that a consumer has seen, and librdkafka
reports the end of the partition when its offset equals that value. An error would make committed data unreadable while
the ISR is too small, so the response carries the data and a high watermark of -1.

## Measurements

Three brokers with two shards each, 300 partitions, three groups, on a shared 32-core machine with a load average of 30 to
95. One run each, so only the shares mean anything. They count JFR's Java samples on one broker's shard loops, which
leave out system calls.

| Load | Shard loops, % of one core | Samples whose innermost Runflat frame is in this module |
|---|---|---|
| keyed, 75,000 messages/s | 75 | 19% |
| bulk, 60,000 messages/s | 64 | 34% |

In the keyed run, encoding responses with the generated classes took 4.8% and copying records 5.3%, so a hand-written
codec would gain little. Metadata for 6,000 partitions (300 KB) took a median of 2.7 ms per round trip on loopback, with
leak detection on, so it has no cache.

The expectation for bulk was that copies would dominate. Netty's pooled allocator did: it keeps no thread cache for large
buffers, and searches its chunks under a lock.

| Change, bulk | Samples in an allocator | Shard loops, % of one core |
|---|---|---|
| Size the response's field buffer exactly, instead of reserving up to 512 KiB for copies | 426 of 1,050 | 72 (no measurable gain) |
| Also give the sockets Netty's adaptive allocator, while storage keeps the pooled one | 197 of 793 | 54 |
