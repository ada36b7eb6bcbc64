# Space relief copied replicas among other brokers without end

**Found by** a tester, which is a model: 14 moves in 10 s without writes, and the nearly full directory lost no replica.

**Cause.** The relief left the broker below 80% of the mean replica count. The count balance of the same plan returned the same partitions to it,
because an existing replica needs no space. The net move was between two other brokers, and each plan repeated it.

**Fix.** While relief is enabled, a move for counts must leave its directory within 75%, or 85% in a rebalance, also if the replica already exists there.

**A second cause** then showed on real processes. Small moves complete before the next report, so each plan saw the old use and removed more, until the directory was empty.
A broker now gets further relief only after a report that follows its completed removals.

**Tests.** In `AutomaticMovesTest`: `countBalanceDoesNotUndoASpaceRelief` and `completedReliefIsNotRepeatedBeforeTheNextReport`.
