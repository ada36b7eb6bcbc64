# `retention.bytes` ignores unflushed tombstones while writes fail with `ENOSPC`

**Found by** the author of [an earlier fix](retention-backlog-after-a-restart-or-move.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A log has 20,600 bytes of compacted values and a limit of 20,000. Its 20 committed tombstones would reduce it below the limit, but the new leader cannot flush them. All replicas delete a live key.
Nothing is deleted if the directory is full but its reserve is writable.

**Cause.** `RetentionBacklog.findRequiredOffset` omitted the keys that no pass could map, so that retention would not wait for them: unflushed batches after `ENOSPC`, uncommitted ones beside a full directory,
and [those within the minimum lag](size-retention-ignores-replayed-tombstones.md). A size without those keys is no lower bound of the live bytes.

**Fix.** The required offset is always the log end at the election, and the exceptions are gone. While no pass can reach it, a `BacklogMeasurement` reads all keys up to the log end, from segments and from memory,
and reports what exceeds the limit after them. It writes nothing, so a full directory still deletes. Its windows alternate with the passes that rewrite.

**Failed attempt.** The first version aborted a window whenever `retention.ms` had deleted one of its ranges, so a slow window never ended. It now stops at the log start. `deletionsByTimeDoNotAbortTheMeasurementOfANewLeader` fails without that.

**Tests.** In `RetentionTest`, `unflushedTombstonesCountForRetentionBytesWhileWritesFail` and `uncommittedTombstonesCountForRetentionBytesWhileFollowersAreFull` fail without the fix.
`unflushedRecordsDoNotSuspendSizeRetentionWhileWritesFail` and `batchThatFullFollowersCannotStoreDoesNotSuspendSizeRetention` check that retention continues.

**Cost.** Up to three reads of a log above its limit after such an election, and more if its keys exceed the map. A directory whose log would compact below the limit stays full until compaction can write.
