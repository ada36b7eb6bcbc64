# Pipelined DeleteGroups requests erased later commits

**Found by** a tester (a model).

**How it showed.** A broker was paused for 1.2 s. librdkafka's deletion of 60 groups timed out after 1 s, and another client then committed to them. 12 acknowledged commits were lost in 6 pauses.

**Cause.** [The filter](delayed-deletion-erases-later-offsets.md) counted every write between a connection's first and last pipelined write as its own. After a pause, connections interleave.

**Fix.** `LastWriters` keeps the connection of each offset's last commit and of each group's last deletion. Such a write conflicts even within another connection's period.

**Tests.** `OffsetApisTest.dropsPipelined*`, which failed without the fix.

**Cost.** One map update per committed offset, and up to 4,096 entries per coordinator partition. Not measured.

**Left.** The period alone still decides after an entry's eviction, or after a refused commit of the same offset has replaced the entry.
