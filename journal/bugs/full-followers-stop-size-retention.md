# Full followers stopped the size retention that would have freed them

**Found by** a tester (a model), as a regression of [the wait for a backlog](retention-backlog-after-a-restart-or-move.md). Both followers of a `compact,delete` partition were full, and a lower
`retention.bytes` deleted nothing.

**Cause.** Retention waited for the keys of batches that could not commit without it. It omitted them only if the leader's own directory was full.

**Fix.** It omits them if any broker of the partition has a full directory. The cost is that their unacknowledged tombstones do not count then.

**Test.** `RetentionTest.batchThatFullFollowersCannotStoreDoesNotSuspendSizeRetention`.
