# `retention.bytes` is applied before a backlog is fully compacted

**Found by** a model, by reading.

**Cause.** A pass whose key map filled measured and cleaned only the offsets that it had mapped. Retention counted those bytes, although later tombstones or smaller values could shrink them.

Before the fix, on the simulated cluster, with 221 values of 200 bytes, then 220 tombstones of 69 bytes, and `retention.bytes` of 20,000:

| Compaction | Log start |
|---|---|
| After all writes, with a map that takes all keys | 0 |
| After all writes, with a map of 192 keys | 80 |
| During the writes | 180 |

So the compacted log did exceed the limit at some log end, and timely compaction deletes more. If the limit was set only after the tombstones, a latest value was deleted although the fully compacted log never exceeded it under that setting.

**Fix.** `RetentionBacklog` sets the clean offset that size retention requires: the end of the backlog at a full key map, a restart or a change of the settings. That offset stays fixed until the passes reach it.
Waiting alone would slow retention on a log that [outruns compaction](compacted-log-outgrows-retention-bytes.md), and stop it on a disk without space for a rewrite. So `BacklogMeasurement` computes a lower bound of the
compacted size, newest range first and one key map per pass.

One run each on a real broker with a heap of 128 MiB and 600,000 keys, with the policy and the limit set after the writes:

| Log | `retention.bytes` | Log start before | After |
|---|---|---|---|
| Values, then tombstones for all keys but the first; 9 MiB compacted | 16 MiB | 531,976 | 0 |
| Values only | 64 MiB | 275,160 | 275,160 |

A [later fix](retention-backlog-after-a-restart-or-move.md) covers restarts and moves. After a full key map, records that no pass may map yet, in the newest segment or within `min.compaction.lag.ms`, still reduce no size. Neither do those written after the offset was set.

**Failed attempt.** The first version read the size of a closed log's released tail. Seed 800 of `RETENTION_CHANGES` found that.

**Tests.** `RetentionTest`: `backlogThatCompactsBelowRetentionBytesInSeveralPassesIsNotDeleted`, `restartBetweenThePassesOfABacklogDeletesNothing` and `loweredRetentionBytesCountsEarlierTombstones` fail without the fix.
`backlogOfSeveralKeyMapsIsDeletedBySizeWithoutARewrite` and `writesThatFillEveryKeyMapDoNotSuspendSizeRetention` check that retention continues.

**Cost.** Size retention waits for those passes. A log above the limit can get one more pass after a restart or a change of its settings. A measuring pass reads the backlog up to once more, and its window twice more.
