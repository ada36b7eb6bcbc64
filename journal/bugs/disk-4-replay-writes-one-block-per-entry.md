# Replay writes one block per entry

**Found by** a tester (a model). After a bulk load, a restart took over 90 s and tripled the segment files.

**Cause.** Above its memory budget, replay flushed only the log of the current entry. Idle logs kept the budget full.

**Fix.** It flushes the largest logs until 15% of the budget is written.

**Tests.** `ReplayFlushTest.idleLogsDoNotCauseOneWritePerLaterEntry`.

**Cost and limits.** If less than 15% of the budget is committed, replay writes nothing and exceeds its limit by up to that much.
