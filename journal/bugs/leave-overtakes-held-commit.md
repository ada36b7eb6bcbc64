# LeaveGroup overtook a held commit of its connection

**Found by** a tester (a model), with the Java consumer and librdkafka. Release 0.2.0 is not affected.

**How it showed.** A member took over a partition and called `commitAsync` and `unsubscribe` within 500 ms. The commit failed with `UNKNOWN_MEMBER_ID`.
A JoinGroup likewise invalidated such a commit, and an OffsetFetch returned the previous offset.

**Cause.** `LateCommitFilter` [holds a commit](timed-out-commit-overwrites-later-commit.md) for up to 500 ms, and only writes waited behind it.

**Fix.** `RequestDispatcher` starts those three requests once the connection's commits have completed, or its client has closed. The socket is still read meanwhile, because a held commit depends on the close.

**Tests.** `CommitOrderTest`: `membershipChangeDoesNotInvalidateAHeldCommit` and `offsetFetchReturnsAHeldCommitOfItsConnection` fail without the fix.
`readsTheCloseWhileARequestWaitsForAHeldCommit` checks that a late commit is still dropped. The Java case and the OffsetFetch pass on real processes.

**Cost.** Those requests, and the ones behind them, also wait for the replication of a commit that is not held. Their responses already did.
