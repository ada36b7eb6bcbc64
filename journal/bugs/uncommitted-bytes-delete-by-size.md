# A cut-off leader deleted by size for batches that never committed

A tester (a model) sent 16 MB to a cut-off leader, and all replicas lost as much. A second tester found it too.

**Cause.** The size included uncommitted batches, and a truncation does not restore the log start.

**Fix.** Only committed bytes count, and [only a confirmed leader deletes](history-2-stale-retention.md).

**Tests.** `RetentionSizeTest.uncommittedBatchesDoNotCount`.

**Cost.** None known.
