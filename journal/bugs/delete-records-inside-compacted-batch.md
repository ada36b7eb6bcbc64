# DeleteRecords inside a compacted batch left every replica incomplete

**Found by** a tester (a model), without any fault. After a deletion up to the middle of a batch that compaction had emptied, no tombstone was purged, the followers left the
ISR of Metadata, and a reassignment never completed. A rolling restart did not end it.

**Cause.** The next pass starts its output at the log start. `LogState.advanceStartOffset` took the first batch's offset from the tail, which still had the original batch.
`PurgeGuard` then reported the deleted offsets before the first extent as stale, and no peer could supply them.

**Fix.** The tail is not consulted for a compacted offset, as for reads. `PurgeGuard` ignores a gap below the log start, which a stored checkpoint can already have.

**Test.** `RetentionSizeTest.compactedRangeThatStartsInsideABatchLeavesNoStaleRange` fails without the fix. The tester's script passes.
