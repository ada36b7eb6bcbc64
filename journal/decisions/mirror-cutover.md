# Proving that a mirror is complete

The migration's only check was the groups' lag on Runflat. It ignores topics without a group, and MirrorMaker translates any offset beyond its last
copy to the copy's end, so a stopped copy has no lag either. Testers (models) passed it with 16% of a topic copied, and with 5 of 105 records.

| Option | For | Against |
|---|---|---|
| Compare end offsets or record counts | Kafka's tools suffice | Markers, aborted records, compaction and retention make them differ. After a rebuilt site, 1,000 old and 500 new copies equal the source's 1,500 |
| Write a sentinel record to each partition | Shell only | Applications read it |
| Compare MirrorMaker's position with the source's end offset | One read of a small topic | The position is that of the last record, so any number of markers and aborted records can follow it |
| Compare all records | Needs no trust in MirrorMaker | Reads both clusters while the producers are stopped: 390 TB at 1.5 GB/s for three days. Compaction still differs. Not built |
| **The position, and both ends of each log** | A few fetches for each partition | Trusts MirrorMaker's transactions for the records in between |

`runflat mirror check` finds each log's last committed record by reading backward in growing windows. The position must have reached the source's, and the
copy's must equal it. The position alone was the first design, but it names no topic ID: once a recreated source has outgrown it, everything looks complete. What is skipped then
is a prefix, and so is what a shorter retention deletes, hence the search for the source's first record. It cannot see a range that a forced election replaced
in the middle of a log, or, in a compacted topic, a missing prefix whose first key was written again.

The check ignores the file's filters, and fails if it selects no topic, since a filter is one of the ways to lose a topic.

## The file

Exactly-once support makes the position exact. Idempotence with a short `offset.flush.interval.ms` would keep the copies free of markers and stop the duplicates of retries, but a crash
would still commit records twice. The costs are a marker after each poll, so that a moved group's lag settles at 1 and not 0, and aborted copies after a crash, which `read_uncommitted` consumers see.
Each poll is a transaction, so `max.poll.records` is raised. Heartbeats are off, because their topic would never stop growing.

## Why MirrorMaker stops before the applications start

These follow from MirrorMaker's source, and were not reproduced.

- `MirrorCheckpointTask.syncGroupOffset` overwrites a group's offsets without comparing them if the group had members at the last refresh.
- It replays stored checkpoints whatever the topic filter says, so a later stage must exclude the groups too.
- A restart runs the stored connector settings until the leader has written the file's, so a later stage deletes them first.

Letting the command commit the groups' offsets would remove the translation altogether. It was not built, because a check that changes nothing can be repeated at any time.

## A rebuilt site

No setting makes MirrorMaker forget a position: out of range, its consumer resets only in memory, and `auto.offset.reset=none` also refuses a new partition. So the page requires
a new alias, the consumers' pattern admits numbered aliases in advance, and the check refuses the failback if the step was forgotten.
