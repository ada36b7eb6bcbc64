# A full leader never served its absent ranges

A tester (a model) restarted each of three nearly full brokers, and then filled them. A consumer stopped at the leader's absent range, which two running brokers had.

**Cause.** Only a degraded leader passed on its peers' batches. Any other had to store them first.

**Fix.** Without spare space, a replica passes on absent and corrupt offsets from a peer. A copy for a reader is also limited by the spare space, so a replay cannot fill the directory.

**Tests.** `FailoverReadTest.leaderWithoutSpareSpaceServesItsAbsentRangeAndStoresNothing`. The limit of the copy has no test of its own.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
