# After an accepted loss of metadata, a move to another directory repeats without end

**Open.** Found by a tester, which is a model: the controller removed and added the replica 56 or 57 times in 25 s.

**Cause.** The broker keeps the removed replica's log, and `ShardLogs.openLog` prefers it to the `DirectoryTarget`. `DirectoryPlanner.planRequestedMoves` then starts again.

**Test.** `RequestedMovesTest.relocationIsNotRepeatedWhileUnassignedLogsAreRetained`, which is expected to fail. `EmulatedStorage` emulates the broker's choice, so a fix in `ShardLogs` must change it too.
