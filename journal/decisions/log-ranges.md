# A log as a map of ranges

## Problem

A log was consecutive segments with one start offset. Everything else had its own mechanism: repair patched files in place (with a side file when
the batches did not fit), a filler batch covered hidden corruption, and a placeholder batch stood for lost records and had to be checked for on every
tail read. A replica could not join at the tail, because raising its start offset means deletion on all replicas.

## Decisions

**Extents over immutable files.** A replacement trims the ranges of older files instead of rewriting them. Rewriting the whole segment would copy 1 GiB for
a flipped bit. The cost: replaced bytes stay on disk until their file expires, and the size of a trimmed range is an estimate.

**Gaps in the in-memory tail.** The alternative for a skip was to flush the old data first. That makes the join wait for the disk, and a full disk
would block it. The tail now allows a gap between chunks; a flush stops at it.

**A replacement always wins in replay.** Flushes are not journaled, so replay can find in memory offsets that had been flushed and then replaced. My first
design ignored the replacement there. That is not deterministic: the file would be deleted as an orphan, and a second replay with less memory would flush
first, apply the entry, and miss the file. Now the extent is always installed, and a later flush fills only the offsets around it.

**A trimmed range stores its first index entry.** The index is never synced. Without that entry, a lost index makes a scan start before the replaced
corruption and report the intact rest as corrupt. If the index is lost before the repair, the rest of the segment is still fetched. Searching the file for the
next batch header would avoid that, but a record's payload can imitate a batch.

**Removed offsets are gap batches that can be split.** Real offset gaps would have changed the scanner, the chunks and the follower's checks. Stretching the
previous batch over a gap would give replicas different batch boundaries, so a peer could not supply an arbitrary range. A batch without records is valid
for Kafka clients, and clipping it is one function.

**One fetch is one source segment, ascending.** Files are append-only, so "newest first" holds between segments, not within one. The peer picks the
start, since only it knows a batch boundary. That gives one sync and one segment per source segment, and an exact write time.

**Corruption after a repaired range is looked for before publishing.** I first verified afterwards. `RepairTest` showed a moment in which a log with a missing
segment had no known damage, which would have let `check-restart` pass. After two adjacent repairs the rest of the segment is fetched at once; otherwise a zeroed
segment becomes 8,000 files.

**Pooled buffers.** Pieces of 1 MiB on the heap would be humongous objects for G1, at 200 per second.

## Backfill rate

Three brokers on one busy 32-core machine, loopback, uncapped disk; 1.3 GB of incompressible records in 8 partitions; one run each.

| Version | While copying |
|---|---|
| One request in flight, two fetches per shard | About 350 MiB/s |
| The source reads ahead, four fetches per shard | About 380 MiB/s |

The read-ahead is meant for links with a real round trip, where the source's disk was idle between requests. I could not show its gain there. On separate machines with volumes capped at
250 MiB/s, a backfill of 3.3 GB ran at 68, 101 and 138 MB/s with four fetches per shard and at 80 and 81 MB/s with two, with idle disks and CPUs. A bare TCP exchange of 1 MiB
responses between two of those machines reached only 41 MiB/s on one connection and 68 MiB/s on four, so those runs measured the network.
