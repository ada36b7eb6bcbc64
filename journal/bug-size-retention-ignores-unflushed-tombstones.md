# `retention.bytes` ignores unflushed tombstones while writes fail with `ENOSPC`

**Found by** the author of [an earlier fix](bug-retention-backlog-after-a-restart-or-move.md), a model. It repeats in a unit test, and was not run on real processes.

**Symptom.** A log has 20,600 bytes of compacted values and a limit of 20,000. Its 20 committed tombstones would reduce it below the limit, but the new leader cannot flush them. All replicas delete a live key.
Nothing is deleted if the directory is full but its reserve is writable.

**Cause.** `RetentionBacklog.findRequiredOffset` omits unflushed batches after `ENOSPC`, because their flush may need the space that retention frees. A pass reads keys only from segments.

**Open.** No fix was attempted.

**Test.** `RetentionTest.unflushedTombstonesCountForRetentionBytesWhileWritesFail` is expected to fail.
