# A repeated reassignment completed at once

A tester (a model) changed the throttle of a move from `[1]` to `[1,2,3]` by submitting it again. It was reported as complete while two replicas were empty.

**Cause.** `Reassignments.createChange` treated a target that equals the admitted replicas as a mere reordering. With tail join, a replica is admitted long before it has the log.

**Fix.** The shortcut applies only if no target was added by the running move. Otherwise the leader completes the move, under the checks of `IsrProposals`. No cost.

**Test.** `ReassignmentTest.repeatedRequestDoesNotCompleteAMoveToAnIncompleteReplica`.
