# Partial copies exhaust every destination

**Fixed** by [moves in the controller](../decisions/balancing.md); the rest is the earlier state. **Found by** a model, as a limit of [an earlier fix](abandoned-copies-block-drain.md). A drain waits for space although another assignment would fit. Nothing is lost.

**Cause.** Plans count replicas, not bytes. A former destination keeps its partial copy, and continues its backfill, until the reassignment completes.

**Needed.** Plans that use sizes, and the early removal of an abandoned copy. Not attempted.

**Test.** `PausedCopiesTest.drainCompletesIfOnlyAnotherAssignmentFits`, expected to fail.
