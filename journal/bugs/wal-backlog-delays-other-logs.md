# One log's WAL backlog delayed all logs of its directory

**Found by** a model, in a fault run: with a flood on disks of 10 MiB/s, another client had gaps of 8 to 11 s.

**Cause.** The WAL wrote entries in arrival order.

**Fix.** After a full frame, `WalQueue` takes half of the bytes by fair queueing between the logs. Recovery needs only each log's own order, so the format is unchanged.
Barriers, creations and deletions overtake nothing. Fair queueing alone was rejected: it would let the oldest entry, whose age decides the directory's health, wait for every other log.

**Tests.** `WalBacklogTest`, `DirectoryHealthTest.backlogOfOneLogDoesNotDelayAnotherLog`.

**Cost.** The oldest entry of a backlog can wait twice as long. Memory and the replication links are still shared in arrival order.
