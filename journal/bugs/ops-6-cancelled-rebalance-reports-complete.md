# A cancelled rebalance reports `Complete.` and exits with 0

**Open.** Found by a tester, which is a model: the waiting command exited with 0 while 40 or 41 replicas remained to be copied, in 3 of 3 runs.

**Cause.** `MoveCommand.runCommand` takes the absence of `rebalance.enable` for completion. The cancellation deletes the same setting.

**Test.** None yet.
