# Two elections discarded a producer's last retry

**Found by** a model, as a suspicion. Unit tests reproduced it; it was not run on real processes.

**How it showed.** A [repeated retry of a deleted batch](repeated-retry-of-a-deleted-batch.md) got `OUT_OF_ORDER_SEQUENCE_NUMBER` from a leader that had its entry.

**Cause.** All entries shared one leader epoch, and a new leader kept them only if its log ended in that epoch. A later marker, or the truncation of its own, discarded them.

**Fix.** Each entry has the last eight epochs whose leaders had its batch. It is kept if the epoch history passes its offset in any of them.

**Tests.** `LateRetryTest.lastRetrySurvivesTheEpochOfALeaderThatLacksIt` and `lastRetrySurvivesTheTruncationOfAMarker` fail without the fix.

**Cost.** A set of up to eight epochs per entry. The entries are still only in memory, so a replica that leads directly after its restart has none.
