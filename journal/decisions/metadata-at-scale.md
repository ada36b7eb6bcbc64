# Work in proportion to the change

## Problem

The controller read every partition for each fencing, registration and topic creation, and four times per second for preferred elections. It fenced a rack one broker at a time.
Each image copied both topic maps, each shard then read all topics, and each broker read all partitions to find its peers.

## Decisions

| Part | Chosen | Rejected |
|---|---|---|
| Topic maps of an image | `TreePMap` of PCollections | Copies, which take time in proportion to the topics |
| A topic's partitions | Copied and compared by reference, 4 bytes each | Chunks: not built, since no profile showed the copy |
| `MetadataDelta` | One comparison of two images. An image names its changed topics, and a reader that skipped one compares all topics | A chain of deltas, which needs merging and a second path for snapshots |
| `PartitionIndex` | A dense ordinal per partition and one bit set per broker or condition: 25 KB each at 200,000 partitions | Sets of IDs, at about 50 bytes per replica |
| Placement | Counts per distinct assignment | A scan per request |
| Fencing | All sessions that end in one tick or poll share a decision, which writes each partition once | Entries of fixed size. A failover between them would leave fenced leaders |
| Substitutes | 500 partitions per tick, after the fencing | In the fencing's entry, which delayed it by 0.7 s at 12,500 replicas |
| Metadata responses | The bytes of each topic, valid while the topic and the live brokers are unchanged | The response objects, which take several times the heap |

## Real processes

12 brokers, 3 controllers and a probe shared 10 cores, with data on tmpfs and 50,000 partitions in 1,250 topics. Each figure is one run, and all failovers were short of CPU:
the optimizing compiler took over half of a broker's samples. The middle column had a profiler on four nodes. Only the last column commits on a quorum, which adds a round of reports to each election.

| Measure | Before (`c22e40af`) | Index, deltas, codec, repair objects | Also slices, reports, smaller objects | Target |
|---|---|---|---|---|
| Creation, s | 14.4 | 10.7 | 8.9 | |
| Broker kill until writable, s | 2.7 | 2.3 | 1.8 | 0.5 |
| Rack kill with the active controller, s | 12.9 | 7.6 | 6.9 | 2 |
| Full restart, s | 54 | 41 | 27 | 15 |
| Restart of a broker until it leads again, s | 37 | 18 | 18 | |
| Heap per replica, with one record and the metadata of four partitions, KiB | 7.1 | 5.6 | 5.3 | 2 |

The last column's probe was idempotent, so each log also had a producer row. Without it, the heap was 5.0 KiB.

With 200,000 partitions, against release 0.3.0 in an earlier run of the same script: creation 22 s against 54, a broker kill 8.0 s against 9.3, the return of its leaderships 26 s against over 114,
and a full restart 77 s, where 0.3.0 failed. One starved broker missed its heartbeats during that restart.

## The controller benchmark

`bench controller` with 12 brokers, 200,000 partitions and 512 MiB heaps, with all four processes on 2 otherwise idle cores: the full restart took 70 s before, and 53 and 55 s now. The whole run
took 168 CPU-seconds before, and 137 and 135 now. The elections are 20 s of that restart, under a timeout of 120 s. The rest is the start of three JVMs, a session timeout of 10 s and the registrations.
The compilers take two fifths of the controllers' CPU time, and the emulated brokers send two replies in three again, because their shared image lags.

With 150 brokers on 4 cores, a crashed broker's 1,333 leaderships moved in 2.7 s. That includes the benchmark's own scan of all partitions for each broker's replies, so it does not test the target of 0.3 s.

## Gains of single changes

| Change | Measure | Before | After |
|---|---|---|---|
| One fencing for a rack | From the first to the last of four fencings | 4.0 s | 0 |
| Batches of preferred elections in proportion to the replicas | From a full ISR until 4,167 leaderships have returned | 30 s | 9 to 13 s |
| Codec on arrays | Controllers' CPU for encoding; decoding, in `bench controller` with 200,000 partitions | 14.8 s; 15.5 s | 6.4 s; 10.2 s |
| Substitutes in slices | Their CPU time inside a fencing of 12,500 replicas | 0.72 s | 0 |
| Interned lists and repair objects on first use, together | Heap per replica | 7.1 KiB | 5.6 KiB |
| Compact object headers and maps on first use, together | The same | 5.6 KiB | 5.0 KiB |
| Encoded topics | CPU for a response of 50,000 partitions after one topic changed, including the client's decoding | 34 ms | 24 ms |

The index alone gained nothing in `bench controller` with 200,000 partitions: 89 s against 78 s for the full restart, on a busy machine. That restart changes every partition
four to five times, so its cost is the codec and the compilers. The deltas and the rate of position reports were not timed alone.

## Idle CPU

21 brokers with 300 replicas each, one shard and no optimizing compiler.

| Build | Percent of a core | Of which the control thread |
|---|---|---|
| Before | 8.7 | 6.9 |
| Now | 7.3 | 5.7 |
| Now, with [a probe every 300 ms while idle](../../experiments/idle-probes/README.md) | 3.0 | 1.4 |

Peer probes are nearly all of the cost. The slower rate was rejected: an idle cluster then misses pauses of 100 ms, detects packet loss late, and demoted a broker for a loss that all of them had.
With 100 ms, four cases of `ImpairmentTest` still failed. [A rate that follows the evidence](probe-rate.md) came next.

## Found on the way

- A broker that received one large entry 2 s later than the others was fenced, which wrote another large entry. At 500,000 partitions on a busy machine, a full restart did not end within 120 s.
  Heartbeats now report the received fragments.
- Backfill read the spare space once per tick, so a fast copy could fill a directory that compaction had just freed. Its writes now count at once.
- Each shard repeated all its position reports four times per second, and sent the first ones of a quorum election twice.

## Wrong guesses

- Default trap limits and no inlining in the JDK's class generators did not lower the controllers' CPU time, although those methods lead the compiler's profile.
- A probe that opens a connection per request and has no producer ID measures the new leader's hold of first batches, besides the failover.

## What remains

[Elections first](failover-at-scale.md) continues this work.

- A shard still visits its own replicas once per second for retention and stalled commits, and when a broker changes its condition.
- A new active controller copies its state and builds the index, and a snapshot is encoded on its loop.
- A log consists of about 30 objects, and a chunk in memory takes about 500 bytes of heap. 2 KiB needs logs that are closed while idle.
