# `retention.bytes` ignores tombstones that a replay or a copy makes look younger

**Found by** the author of [an earlier fix](bug-retention-backlog-after-a-restart-or-move.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A log has 20,600 bytes of compacted values and a limit of 20,000. Its 20 tombstones are 60 s old and would reduce it below the limit. `min.compaction.lag.ms` is 15 s.
A replica replays or copies the tombstones and is elected. All replicas then delete a live key. Nothing is deleted without the replay or copy, or after a restart that follows the tombstones' flush. A replay without a lag deletes nothing either.

**Cause.** The tombstones get a new write time. `RetentionBacklog.findRequiredOffset` omitted ranges within the lag, unless the leader inherited a partly mapped range and its directory was not full.

**Fix.** `LateAppends` holds the latest interval of offsets that the replica replayed or appended after their commit. Once all earlier segments are older than the lag, size retention waits for that interval too.

**Failed attempts.** A tester's (a model's) script lost every live key on a real broker while the interval began at the unflushed offsets, at recovery's first flush, or after the checkpoint's
last range. The checkpoint's newest ranges have no write time yet, and get one after the start. So the interval begins after the last range that has one, and the script passes.
`newLeaderAppliesReplayedTombstonesThatWereFlushedBeforeItsReplicaOpened` covers that.

**Rejected by reasoning.** Waiting for the log end after each election, or for every such interval, lets faults that repeat within the lag suspend size retention for good.

**Open.** The interval is not stored, so a restart loses its flushed part. A copy in a later segment replaces it. A full directory does not wait for it.
A complete fix needs commit times in the WAL and in the replication stream.

**Tests.** In `RetentionTest`, `newLeaderAppliesReplayedTombstonesThatAreOlderThanTheMinimumLag` and the two `newLeaderAppliesCopiedTombstones...` tests fail without the fix.
The two `replayedRecords...` tests and `repeatedReplaysWithinTheMinimumLagDoNotSuspendSizeRetention` check that retention continues.
`newLeaderAppliesTombstonesThatItCopiedBeforeARestart` is expected to fail. The simulator sets no minimum lag, so it does not reach the wait.

**Cost.** After a replay or a copy, size retention of compacted ranges can wait until the interval's last segment is older than `min.compaction.lag.ms`.
