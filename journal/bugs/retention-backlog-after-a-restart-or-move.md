# `retention.bytes` deletes live keys after a restart or a move during a backlog

**Found by** a tester (a model), on real brokers, after [the first fix](retention-bytes-of-a-partly-compacted-backlog.md).

**Symptom.** Eight partitions of about 50 MiB compact to at most 11 MiB, under a limit of 16 MiB. After a restart or a reassignment between two passes, up to four lost all 100 live keys.

**Cause.** `RetentionBacklog` took the required clean offset once, from the closed segments that the replica held at its first check. After a WAL replay, some of those batches are in the tail or in the newest segment.
A new replica has none. An election did not renew the offset either.

**Fix.** Each leader epoch requires the log end at its first check. A log above the limit flushes its tail up to there, and compacts its newest segment.
With `min.compaction.lag.ms`, the offset follows the ranges that are old enough, up to that log end. A replay or a copy can make ranges look younger, so a leader that inherits a partly mapped range waits for the log end itself.

Both of the tester's scripts then kept all keys, in one run each.

**Limits.** Retention does not wait for [unflushed batches](size-retention-ignores-unflushed-tombstones.md) while writes fail with `ENOSPC`. It does not always wait for [ranges that only look younger](size-retention-ignores-replayed-tombstones.md) than the lag.

**Failed attempt.** Starting a pass before the flush rewrote a lagging log without measuring it. `laggingLogIsDeletedBySizeWhileTheBackgroundBudgetIsExhausted` found that.

**Tests.** `RetentionTest`: `electionBetweenThePassesOfABacklogAppliesKeysUpToTheLogEnd` and `newLeaderAppliesTheTombstonesThatItReceivedAsAFollower` fail without the fix.
`unflushedRecordsAtAnElectionDoNotSuspendSizeRetention` checks that retention continues.

**Cost.** A log above the limit can get one more flush and pass after each election. An election between the passes of a backlog can delay size retention of compacted ranges by `min.compaction.lag.ms`.
