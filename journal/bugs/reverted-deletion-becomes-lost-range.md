# A reverted deletion becomes a lost range if the winner loses its disk (open)

**Found by** a tester (a model), in 2 of 2 runs on real processes with frequent checkpoints. Broker 1 missed DeleteRecords to offset 4505 and won a forced
election. It was killed during broker 2's throttled backfill. Broker 3 returned, and then broker 1 with an empty disk.

**Symptom.** Offsets 0 to 3899 were declared lost, and a consumer from the log start got `CORRUPT_MESSAGE`. Offsets from 4505 stayed readable.

**Cause.** `LogStartRestoration.listSources` counts the winner while it is down, so broker 3 lowered the last log start that recorded the deletion. Nothing
restores it once the range is lost. This order is a regression of 9d198bce, and the cost of [that fix](backfilling-leader-adopts-reverted-deletion.md):
an earlier build adopted the deletion. The tester also got the lost range when both replicas lowered their starts before the winner failed.

**Fix.** None was attempted. Ignoring a stopped winner would restore the earlier bug, in which served records vanish, and would not cover the second order.
Repeating the deletion removed the lost range in a variant of the unit test.

**Test.** `DiscardedLogStartTest.deletedOffsetsDoNotBecomeALostRangeIfTheWinnerIsLost` is expected to fail, with offsets 0 to 4 lost. An empty broker replaces
the winner there. It passes if the winner's directory is revoked before the last replica returns.
