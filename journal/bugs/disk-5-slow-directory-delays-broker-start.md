# One slow disk delays the healthy directories of a restarted broker

**Found by** a tester (a model). With one disk at 1 MiB/s, the broker had not registered after 75 s, and logged nothing.

**Cause.** A graceful stop wrote no checkpoint, so recovery wrote up to the whole WAL to segments again. The broker registers only once all directories are open.

**Fix.** In part. A graceful stop writes a checkpoint if replay would need over half of the pinned memory, and a restart counts its replay toward the next checkpoint. The wait is logged.

**Tests.** `ReplayFlushTest.recoveryAfterAGracefulStopWritesNoSegment`. `DirectoryOpenerTest.slowRecoveryDoesNotDelayAnotherDirectory` is expected to fail.

**Cost and limits.** A stop takes up to 3 s longer. **After a crash, or if the disk was already slow at the stop, the other directories still wait.** See [the decision](../decisions/reclaiming-space.md#a-directory-that-opens-late).
