# A WAL bypass exhausted its memory during a long stall

Found on real processes, with one stalled disk and no other fault.

| Trigger | Result | Cause |
|---|---|---|
| Retention, 90,000 producers, 384 MiB of heap | `OutOfMemoryError` after 36 s | Each log start queued a producer snapshot for the stalled WAL |
| Retention, 16 MiB of storage memory | Leaders moved after 95 s | Each log start queued the uncommitted batches, which stayed pinned after their commit |
| 24 partitions with records of 900 KB, 32 MiB | Appends waited 16 s, and leaders moved | Each log kept its writable chunk until its next append, which the full reserve rejected |

## Log starts

| Option | Result |
|---|---|
| One update of the journal in flight per log | Not built. Each log still pins one snapshot and its uncommitted batches, so enough partitions fill the reserve |
| Change the start in memory, and update the journal after a WAL barrier | Chosen. A stalled WAL receives nothing, and a slow one has one update per log in flight |

Segment deletions, durability callbacks and the integrity entry wait for that update. The start's entry precedes the bypassed batches, because replication infers from a
durable batch that each earlier log start is durable.

A bypass without drops, before the controller has recorded it, first journaled each start at once. That passed all
earlier batches to the stalled WAL, so they stayed pinned even after drops were allowed. It now defers its starts too.
A start cannot precede the batches that it deletes, so the update logs each one at the offset where the log ended then,
and splits a chunk's entry there. Ending the chunk at each start would be simpler, but wastes the reserve.
`BypassWithoutDropsTest` covers it.

## Writable chunks

| Option | Result |
|---|---|
| Drop every committed chunk | Not built. Nearly empty chunks would fill the cold cache |
| Drop it if it is full | Not built. Capacities are rounded up, so a large batch rarely fills its chunk |
| Drop it if it exceeds the log's share of the unused space | Chosen. The retained chunks total at most an eighth of the budget, which leaves room for the largest batch |
