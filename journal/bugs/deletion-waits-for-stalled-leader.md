# A deletion waited for the disk of a leader that deferred its handover

**Found by** a tester (a model), on real processes.

**How it showed.** An idle producer without idempotence kept a leader on its stalled disk. DeleteRecords timed out. After an expiry, `kcat -o beginning` read nothing.

**Cause.** Without a later batch, a log start commits only once it is durable on the whole ISR. That wait did not count as one for the disk, so the deferral continued.

**Fix.** It counts as soon as a DeleteRecords, a Fetch or a ListOffsets waits for it. An expiry alone does not move the leader, since a move can reorder that producer's batches.

**Failed attempt.** With only the Fetch counted, the leader moved, but kcat had already received the old log start. It was then out of range and reset to the end.
So a request for the earliest offset first waits for a pending deletion.

**Tests.** `DeferredHandoverTest`: `idleConnectionDoesNotKeepTheLeaderWhileADeletionWaits`, `expiryMovesTheLeaderOnlyOnceAReaderWaitsForIt` and `deletionThatALaterBatchCommitsDoesNotMoveTheLeader`.
`OffsetQueryTest.earliestOffsetWaitsForAPendingDeletion`.

**Cost.** That request can take 500 ms while a deletion is uncommitted.
