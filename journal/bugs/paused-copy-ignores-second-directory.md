# A paused copy ignores its broker's second directory

**Fixed** by [moves in the controller](../decisions/balancing.md); the rest is the earlier state. **Found by** a tester (a model). The only destination had a small and a large directory. Copies paused in the small one, and repeated drains waited. Nothing is lost.

**Cause.** `ShardLogs` selects a directory only when it creates the log, and a redirection considers only other brokers.

**Needed.** Recreate the replica in the other directory. Not attempted.

**Test.** `PausedCopiesTest.drainUsesTheSecondDirectoryOfItsOnlyDestination`, expected to fail.
