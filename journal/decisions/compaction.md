# Log compaction

## Problem

Kafka Streams, Kafka Connect and MirrorMaker 2 failed at start-up, because each creates compacted topics. Removing superseded records is
easy on the range map. Removing a tombstone is not: repair and backfill assemble a log from the ranges of several replicas, and a
replica keeps its old ranges when it skips.

## Who compacts

| Option | Result |
|---|---|
| The leader compacts and followers copy | Not built. Every pass would cross the network twice, and a failover would need the same state per range anyway |
| Each replica compacts by itself | Chosen. Gap batches make copies interchangeable, apart from tombstones |

## When a tombstone may go

| Option | Result |
|---|---|
| After `delete.retention.ms` on each replica | `NO_ALL_REPLICAS` and `NO_PURGED_COPY_CHECK` are its counterexamples |
| Wait for the ISR only, and make a returning replica discard its old ranges | Rejected on paper. A reassignment that races with the decision can leave only stale copies, and then the discard loses data |
| Wait for all replicas | Not enough alone: an old disk, or a replica that is removed and added again, was never asked |
| Wait for all replicas, and check each copy against two offsets per range | Chosen. Each log stays consistent whatever the peers have answered. It costs space while a replica is down |

The first version kept each log consistent but let an old disk serve its value until a copy was refused. The second had the leader
send its purge offset. That still missed a follower that purges before its leader, and a stale replica that restarts and wins an
election. Requiring the leader's clean offset of every follower would have made replicas incomplete after each ordinary election, so only
a log that the metadata has not admitted must meet it. The model covers the copies and the purge, and not these two messages; `CompactionTest`
and the simulator do. In 2,500 seeds the simulator found a stale range 19 times and never had to refuse a copy.

Kafka stores a tombstone's deadline in its batch, which rewrites every timestamp delta. Here it is one time per range. Merging takes the later
time, which could postpone expiry for ever, so only ranges from the same quarter of the retention time merge.

## Key map

Kafka compares MD5 digests, for which collisions are published. Whole keys would make the number of passes depend on the key length. The map
stores keys of up to 32 bytes, and SHA-256 digests of longer ones.

`experiments/compaction-rate`, 10 million records of 2 million keys, the broker's CPU time on a busy machine:

| Version | Runs |
|---|---|
| Kafka 4.4 | 21.1, 20.0, 18.0, 18.1 s |
| One lookup per record in each phase | 22.0, 24.2 s |
| A superseded flag per mapped offset, and 64 keys prefetched at a time | 13.1, 11.4, 12.0 s |

In the first version, 60 % of the Java samples were the two dependent cache misses of a lookup. The two changes were not timed separately.

## Clients

KafkaJS repeats a fetch whose response has no record. So a response does not start with a gap, and the last record of a log is never removed.

A retry is compared with the stored batch. Once that is compacted, only the checksums of the producer's last five batches remain. Any other
retry gets a sequence error, as after retention: acknowledging it unseen could lose a different batch with the same sequence.

That error was reachable with default clients. A Java producer's batches to a silent leader are retried after 30 s, when later ones have displaced them
from the last five and a pass may have removed them. Postponing all compaction by the delivery timeout would change a documented default. But such
batches are always among the last five at the election. So a new leader keeps a copy-on-write copy of its producer table for 10 minutes, and consults it
when the log lacks the original. A second election loses the copy, because a follower's rows may still be truncated.

## An old disk as a peer

An old disk served no client before its repair, but it answered other replicas' backfills. If their complete peers were unavailable at that moment, they took a
deleted value from it, unless they had learned of a purge already. It is now asked only for offsets that every admitted replica lacks. Never asking it was rejected:
it may hold the last copy.

A rollback that is [not recognized](../../docs/internals/controller.md#old-disks) spans at most 3 s while the controllers are up. It can restore a value whose
tombstone a follower has purged only if `delete.retention.ms` is shorter than the rollback. No broker can tell such a disk from a current one.
