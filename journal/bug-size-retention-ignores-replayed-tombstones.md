# `retention.bytes` ignores tombstones that a replay or a copy makes look younger

**Found by** the author of [an earlier fix](bug-retention-backlog-after-a-restart-or-move.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A log has 20,600 bytes of compacted values and a limit of 20,000. Its 20 tombstones are 60 s old and would reduce it below the limit. `min.compaction.lag.ms` is 15 s.
A replica replays or copies the tombstones and is elected. All replicas then delete a live key. Nothing is deleted without the replay or copy, or after a restart that follows the tombstones' flush. A replay without a lag deletes nothing either.

**Cause.** The tombstones get a new write time. `RetentionBacklog.findRequiredOffset` omits ranges within the lag, unless the leader inherits a partly mapped range and its directory is not full.

**Open.** No fix was attempted.

**Tests.** In `RetentionTest`, `newLeaderAppliesReplayedTombstonesThatAreOlderThanTheMinimumLag` and `newLeaderAppliesCopiedTombstonesThatAreOlderThanTheMinimumLag` are expected to fail. Neither fills the directory.
