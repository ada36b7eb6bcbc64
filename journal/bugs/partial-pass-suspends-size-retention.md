# A pass that ended inside a segment suspended size retention

**Found by** the simulator: seed 132 of `RETENTION_CHANGES` at `4a07a08b`. It was not reproduced on real processes.

**How it showed.** An idle `compact,delete` log kept 8,913 bytes under a `retention.bytes` of 6,312, with segments of 1,024.

**Cause.** A full key map ends a pass inside a segment. Retention counts no byte of that segment, while the planner counted only its dirty part, which was too small for another pass.

**Fix.** For `retention.bytes`, the planner counts the whole segment as uncompacted. That seed passes with it.

**Test.** `RetentionTest.passThatEndsInsideARangeDoesNotSuspendSizeRetention`.

**Cost.** At most one more pass for such a log.
