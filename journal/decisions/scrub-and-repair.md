# Scrub, repair and lost ranges

A [fault run](fault-testing.md) lost 238 records: corruption on a follower was never read, its repair later took a second per
128 KiB, and the range then blocked the partition's catch-up.

## Scrub

**Rate.** The target workload stores 75 MB/s per broker, so only a scrub of 75 MB/s sees every byte before it expires. On a 250 MiB/s
volume that already takes 150 MB/s of writes, that would leave nothing for a replay. The default is 32 MiB/s per directory,
and the docs state what it covers. Stopping altogether while the disk is busy was rejected, since a broker with a permanent
replay would never be scrubbed; it slows to an eighth. `ioprio_set` was not used: the `none` scheduler of cloud volumes
ignores it.

**Cost.** Three brokers shared one uncapped disk of a busy machine, with 2 GiB of segments, 25,000 keyed messages/s and
`storage.scrub.interval.ms=1000`, so that all three scrubbed throughout. The runs alternated and lasted 15 s. The difference in p99 is
small but has the same sign in each pair. A capped volume was not measured.

| Scrub | p50, ms | p99, ms | Broker CPU per message, µs |
|---|---|---|---|
| Off | 6.6, 6.3, 6.5 | 20.5, 18.3, 18.8 | 131, 128, 122 |
| 32 MiB/s | 7.0, 6.7, 7.3 | 24.3, 20.5, 22.7 | 139, 130, 140 |

**Position.** A file of its own would have needed rules for deleted and reset logs. A WAL entry per log has them already, and
also carries the damaged ranges. The first version only resumed. On a real cluster it then missed a segment that had been
zeroed during the stop, because it lay before the saved position, and the next pass was ten minutes away. A resumed log is now
visited twice.

**Index rebuild.** Writing slots from the read thread could race with a repair that moves batches, so a segment with missing
slots is scrubbed on the background thread, which runs the repairs. Valid slots are never replaced.

## Repair

The old repair waited for the next read to report the next range, and that read was suppressed for a second. Now the log
keeps its ranges, a repair reads back what it wrote plus one batch, and the next request follows at once on the same
connection. It is paced as a cold read: the flush queue's 48 MB/s would have meant at least 22 s per GiB, taken from flushes.

| 1 GiB segment of 16 KB batches, three brokers on one busy machine | Seconds |
|---|---|
| Before, at one range per second (computed) | 8,192 |
| File deleted | 13.9, 12.5 |
| File and index deleted | 9.9, 9.0 |
| File overwritten with zeros | 14.8 |

Fetching and writing alternate, 2 MiB at a time. Overlapping them was not tried.

**A bug in the old repair.** It packs a range's batches and pads the rest, up to the next index entry. If a byte of that padding
was corrupted later, the next repair moved the following batch into the padding and left the index entry pointing into the
middle of it. It came to light while analyzing a failure of the random damage test, which turned out to have another, harmless
cause: a range that had been cleared just before a power loss came back until the next check.

## Ranges with no good copy

| Option | Why not |
|---|---|
| Followers start after the range | They would drop all earlier records, which are intact |
| An empty batch, as after compaction | Consumers skip it silently |
| A segment without a file, which a later repair could fill | The follower must flush its tail first, also during WAL replay on a full disk |
| The leader overwrites its range with a placeholder | It destroys bytes that an operator could still salvage, with one replica after a single flipped bit |
| **The leader sends a placeholder and keeps its bytes** | Chosen. It travels through the tail, the WAL and segments as any batch does |

A placeholder has no room for the records, so it is permanent. A loss is therefore declared only when every replica has
answered; no timeout does it. Peers report where their own damage ends, which keeps a missing segment on one broker and
one bad range on another from losing the whole segment. The placeholder carries an upper bound of the lost timestamps, since a
lookup by time would otherwise skip the range.

Removing a damaged replica from the ISR would have reused every existing check, but one flipped bit in old data would then
cost the partition a copy of new data. The heartbeat reports the damaged partitions instead.

## Fuzzing shared files

Within four minutes, references with a correct checksum but a negative size or position, a huge size or a wrong end offset
ended the process or left a read pending forever. With bounds on those fields, 39,277 further inputs passed.

## Retained size

`tools/retention-benchmark` showed heap, open files and lookups as nearly flat, but start-up grew from 495 ms at 0.3 TB to 785 ms
at 19 TB and 1,313 ms at 76 TB. Recovery formatted every segment's name to match it with the directory listing. Matching by
the ID in the name gave 450, 598 and 930 ms. The listing stays, because it is what reveals a missing segment before the
broker registers.

## Corruption under load

Each run of `bench run` lasted 6 minutes, with three brokers, three controllers and three groups on one 8-core machine. A `corrupt-*`
fault damages the files of a running node and then kills it. Random runs also drew `kill`, `wipe` and `pause`. Repairs and losses
count log lines. The first three runs precede the changes below.

| Faults | Load per second | Scrub interval | New directory IDs | Repairs | Losses | Result |
|---|---|---|---|---|---|---|
| Random | 8,000 keyed | 10 min | 8 | 205 | 0 | Passed |
| Random | 10,000 bulk | 10 min | 6 | 88 | 0 | Passed |
| Segments of all brokers; wipes, power loss | 8,000 keyed | 10 min | 0 | 149 | 214 | **Failed:** a group had no coordinator |
| The same, with `offsets.skip.lost.ranges` set on the log message | 8,000 keyed | 10 min | 0 | 155 | 399 | Passed |
| Similar, with no loss in the offsets topic | 8,000 keyed | 3 s | 0 | 241 | 342 | Passed |
| Random | 10,000 bulk | 10 s | 7 | 167 | 0 | Passed |
| Random, with power loss | 8,000 keyed | 5 s | 3 | 126 | 0 | Passed |

After the random runs without power loss, the cluster ran for 45 s more with a faster scrub, and `log verify` found all nine
directories intact. In the runs with losses, a retention of 90 s removed the ranges before the final read, so only the tail groups
checked those records. Two controllers rebuilt a corrupt log. Controllers probably had no snapshot yet to corrupt.

`OffsetsCorruptionIT` at first lost nothing: with all three copies corrupt, the peers repaired them from their cold caches.

## WAL and checkpoint

A checkpoint started only after about 400 MiB of WAL, so a quiet broker could keep a corrupt frame for months, and a power loss
would reveal such frames on all brokers at once. Scrubbing those files would need a reader that races with the writer and with
recycling, and the cure for a finding would be a checkpoint anyway. So a checkpoint is now written every scrub interval. To
tell the operator of the damage, such a reader was [added later](../bugs/wal-corruption-is-not-reported.md).

## Producer sequences in placeholders

A leader with a placeholder did not recognize the retry of a lost batch in `RepairTest`, and saw a sequence gap. By the same rule,
it would append the retry of a producer's first lost batch again, which a tail consumer has already read.

| Option | Why not |
|---|---|
| Accept any sequence after a placeholder | It duplicates retries |
| Send the whole producer table | It needs a new message and WAL entry, and the table cannot be truncated |
| **List the remembered batches in the placeholder** | Chosen. Replay, checkpoints and truncation treat them as any batch, and a placeholder without the list stays valid |

The list has at most five batches per producer. An older retry gets a sequence error instead of `DUPLICATE_SEQUENCE_NUMBER`.

## Lost ranges in the offsets topic

A coordinator with loaded state holds all that the range held, so it writes a snapshot and trims. Without that state, skipping by
default was rejected: a missing offset makes a consumer with `auto.offset.reset=latest` skip records silently. DeleteRecords, the
remedy for other topics, would also discard the intact snapshot below the range. A dynamic setting needs no restart, which would
cost further coordinators their loaded state.
