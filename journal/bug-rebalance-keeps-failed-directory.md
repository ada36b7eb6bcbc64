# A repeated rebalance kept waiting for one failed or full directory of two

**Found by** a tester, which is a model. Every run planned no move and reached its timeout.

**Cause.** A broker was an [expected destination](bug-restart-changes-move-plan.md) if its best directory was writable, and an expected broker keeps its moves.
A drain waited too if the redirection added a rack conflict.

**Fix.** A broker is not expected if a started move to it is unwritable when the command begins. Those moves are redirected and do not return to it.
Its healthy directories receive other partitions.

**Tests.** In `ReassignmentPlannerTest`: `repeatedRebalanceRedirectsAMoveFromOneUnwritableDirectoryOfTwo` and `repeatedDrainRedirectsAMoveFromOneUnwritableDirectoryOfTwo`.
On real processes, the repeated rebalance completes with a failed directory and with a full one.

**Cost.** As with a lost broker, the redirection can add a rack conflict. If too few other partitions exist, the broker stays below the mean until the next
rebalance: with 8 partitions and a full directory, that one copied one more replica.
