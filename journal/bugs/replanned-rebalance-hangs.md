# A new plan assigns a redirected copy again

**Found by** a tester (a model). A destination restarted during a rebalance, which then waited for a nearly full broker until its timeout. Nothing is lost.

**Cause.** The new plan reversed a redirection to restore the balance, and a copy is redirected only once.

**Fix.** `MoveExecutor.replacePlan` omits such a move, unless it replaces a cordoned or unwritable replica.

**Test.** `PausedCopiesTest.newPlanDoesNotAssignARedirectedCopyAgain`. On real processes, the rebalance completed.

**Cost.** The counts can stay uneven.
