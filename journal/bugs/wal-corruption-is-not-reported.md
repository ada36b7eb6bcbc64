# A checkpoint superseded a corrupt WAL frame without a report

**Found by** a model. Nothing was lost, but the operator did not learn that the disk corrupts data.

**Cause.** Only recovery read the WAL.

**Fix.** Before each periodic checkpoint, `WalScrubber` verifies the live frames within the background budget. It runs on the loop that frees WAL files, and stops at the writer's cursor, so it races with neither.
The checkpoint does not wait for it. Frames that a checkpoint for the WAL's size supersedes are not read, since that would double the WAL's I/O.

**Tests.** `RecoveryTest.corruptWalFrameIsReadBeforeACheckpointSupersedesIt`, `onlyACorruptWalFrameIsReported`.

**Cost.** A directory reads its live WAL, normally at most 410 MiB, every 10 minutes, and has one more buffer of 2 MiB. The effect on latency was not measured.
