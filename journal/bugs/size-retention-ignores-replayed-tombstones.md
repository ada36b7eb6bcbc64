# `retention.bytes` ignores tombstones that a replay or a copy makes look younger

**Found by** the author of [an earlier fix](retention-backlog-after-a-restart-or-move.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A log has 20,600 bytes of compacted values and a limit of 20,000. Its 20 tombstones are 60 s old and would reduce it below the limit. `min.compaction.lag.ms` is 15 s.
A replica replays or copies the tombstones and is elected. All replicas then delete a live key. Nothing is deleted without the replay or copy, or after a restart that follows the tombstones' flush. A replay without a lag deletes nothing either.

**Cause.** The tombstones get a new write time. `RetentionBacklog.findRequiredOffset` omitted ranges within the lag, unless the leader inherited a partly mapped range and its directory was not full.

**Fix.** The age of a tombstone no longer decides. A new leader [measures the log with all keys up to its end](size-retention-ignores-unflushed-tombstones.md), including those within the lag.

**Failed attempts.** `LateAppends` held the latest interval of offsets that the replica had replayed or appended after their commit, and size retention waited for it. A tester's (a model's) script lost every live key on a real broker
with three choices of the interval's start. With the fourth, a restart still lost the interval, a later copy replaced it, and a full directory did not wait for it. The class is removed.

**Rejected by reasoning.** Waiting for the log end after each election lets faults that repeat within the lag suspend size retention for good.

**Tests.** In `RetentionTest`, `newLeaderAppliesTombstonesThatItCopiedBeforeARestart`, `newLeaderWithAFullDirectoryAppliesCopiedTombstones` and `newLeaderDeletesByTheSizeAfterTombstonesWithinTheMinimumLag` fail without the fix.
The other `newLeaderApplies...` tests cover replays and copies. The two `replayedRecords...` tests and `repeatedReplaysWithinTheMinimumLagDoNotSuspendSizeRetention` check that retention continues.
`replayedRecordsDoNotDelaySizeRetention` replaces a test that required the wait. It expects the same log start 100 s earlier.
The simulator sets no minimum lag. With a temporary lag of up to 3 s, 31 of 1,200 seeds failed in `DeletionChecker`, which does not model
[the rule](../../docs/internals/storage.md#retention) that the current leader's uncompacted bytes within the lag count. With that rule disabled, all 1,200 passed.

**Cost.** With a minimum lag and recent writes, each election or change of settings reads a log above its limit up to three times, under the background budget. Live records within the lag count in that measurement,
so it can delete segments that the previous leader would have kept until those records were compacted.
