# A repeated rebalance kept waiting for one failed or full directory of two

**Found by** a tester, which is a model. Every run planned no move and reached its timeout.

**Cause.** A broker was an [expected destination](restart-changes-move-plan.md) if its best directory was writable, and an expected broker keeps its moves.
A drain waited too if the redirection added a rack conflict.

**Fix.** A broker is not expected if a started move to it is unwritable when the command begins. Those moves are redirected and do not return to it.
Its healthy directories receive other partitions.

**Tests.** In `ReassignmentPlannerTest`: `repeatedRebalanceRedirectsAMoveFromOneUnwritableDirectoryOfTwo` and `repeatedDrainRedirectsAMoveFromOneUnwritableDirectoryOfTwo`.
On real processes, the repeated rebalance completes with a failed directory and with a full one.

**Cost.** As with a lost broker, the redirection can add a rack conflict.

**Remaining imbalance.** If too few other partitions existed, the broker stayed below the mean: with 8 partitions and a full directory, the next rebalance copied
one more replica. After a redirection, `MoveExecutor` now plans once more when all moves have completed. It does so only once, since a directory that is too
small would fill again. `MoveRedirectionTest.rebalanceEndsBalancedAfterARedirectionFromOneFullDirectoryOfTwo` covers it. On real processes, that case now ends with 6 replicas per broker.
