# A leader that was still backfilling adopted a reverted deletion (partly open)

**Found by** a tester (a model). The winner of a forced election failed while a second replica backfilled. When the third returned, the log start rose from 0 to 450.

**Cause.** The returning follower checked only whether the current leader has the deleted offsets, which that leader's own lowered start had made absent.

**Fix.** Any admitted replica that the metadata shows as complete also counts as a source, even if it is down. The election revokes all directories but
the winner's, so such a replica has followed it. No format or protocol changes.

**Cost.** If that replica's disk is then lost, the offsets become a lost range.

**Open.** The successor still adopts the deletion in two cases:

- The winner has the deleted offsets but lacks later ones. The metadata does not say which. Counting every admitted replica was rejected without a trial,
  because deleted offsets that no replica has would become a lost range.
- The deletion ended inside a compacted batch, whose [last running copy](lowered-log-start-inside-gap.md) the follower would have to discard.

**Tests.** `DiscardedLogStartTest.leaderThatStillBackfillsKeepsTheLoweredStart`. `successorOfAnIncompleteWinnerKeepsTheLoweredStart` is expected to fail.
