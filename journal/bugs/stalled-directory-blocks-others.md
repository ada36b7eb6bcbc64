# A stalled directory blocked the lookups, compaction and backfills of the others

**Found by** a tester (a model) on real processes, and for backfills by reading.

**How it showed.** One of a broker's two directories stalled. All 24 timestamp lookups in the healthy one then timed out. A `compact,delete` partition that it led grew to over 30 MB
on every replica, with a limit of 2 MiB.

**Cause.** Three limits were shared across directories: four lookups per shard, one compaction pass per broker, and a shard's range fetches. Work that waited for the stalled disk held every turn.

**Fix.**

- Lookups have one queue per shard and directory. One that waits for the disk releases its memory at its timeout, and fails when the leadership moves.
- A pass in a degraded directory aborts when a log of a responsive one is due, and that directory gets no further pass until it recovers.
- Fetches into degraded directories move to a queue of their own.

**Rejected.** Never compacting a degraded directory would stop the size retention of an overloaded broker with one directory. Fetch queues per directory would multiply their memory.

**Tests.** `StalledDirectoryTest`, and in `OffsetQueryTest` `stalledDirectoryDelaysNoLookupInAnother` and `stalledLookupsFailWhenTheLeadershipMoves`. Both of the tester's scripts pass.

**Cost.** A degraded directory beside a busy healthy one is not compacted. A lookup that overlaps a change of leader is retried by its client.
Lookups of large batches can still hold the shared memory pool until their leadership moves, or for the 10 s of their timeout.
