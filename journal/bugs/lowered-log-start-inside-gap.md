# A lowered log start inside a gap left a range that no backfill could fill

**Found by** a tester (a model), as a regression of [the reverted deletion](log-start-survives-forced-election.md). Only the winner became complete.

**Cause.** A read clips a gap batch to the requested offset, so the former log start looked like a batch boundary. The absent range ended inside a batch of
the winner, which the backfill rejected.

**Fix.** The absent range includes the gap, up to the leader's first absent offset.

A related fault, found by reading: a follower discarded a compacted batch that spans its start, although it may have been the last good copy of undeleted records.
It now keeps its start if every peer with those offsets is damaged or fenced.

**Cost.** Records that the gap replaced return until the next compaction. Corruption that the winner has not reported yet does not stop the discard.

**Tests.** `DiscardedLogStartTest.followerBackfillsTheWholeBatchIfItsStartIsInsideAGap` and `followerKeepsThePartlyDeletedBatchIfTheWinnerIsDamaged`.

**Leads that needed no change.**

| Lead | Result | Test |
|---|---|---|
| The winner has a corrupt or lost range below the deletion | It stays unreadable, like any range without a good copy. An adoption would also delete the intact records. | `corruptWinnerKeepsItsIntactRecordsBelowADiscardedLogStart` |
| The offsets topic's start falls | A replica replays its whole log when it first leads after a forced election. | `SnapshotTest.followerLoadsTheEarlierSnapshotAfterItsLogStartWasLowered` |
