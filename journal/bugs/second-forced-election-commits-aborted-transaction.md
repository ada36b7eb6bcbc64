# A second forced election took an aborted transaction for committed

It was a known issue without a test, and a model wrote one.

**Symptom.** A replica cannot read the commit batch that its rollback discards, and is forced to lead before it has the first winner's abort batch. The transaction was then neither open nor aborted.

**Cause.** The rollback reopened only the transactions that it could read or that the leader listed as open. See [the earlier fix](evicted-commit-marker-splits-replicas.md).

**Fix.** The leader's outline also lists its aborts that are uncommitted, or in a later leader epoch than their first batch, each with the offset of its abort batch. The follower reopens those that span its new end.
No other abort can differ from the follower's outcome: within one epoch only the coordinator's decision or a missing registration aborts, and both hold in every branch. A summary of aborts now ends with its epoch, so it never hides a listed one.
Listing all aborts would have been simpler, but their number has no bound. Without the abort's offset, the follower would reopen a transaction whose abort it keeps.

**Tests.** `TransactionLogTest.replicaThatIsForcedToLeadAfterItsRollbackDoesNotTakeATransactionForCommitted`, `forcedElectionKeepsAnAbortBelowTheRollback` and `TransactionHistoryTest.summariesKeepAnAbortInALaterEpoch`.

**Cost.** 24 bytes per listed transaction in an outline, and at most one more summary per leader epoch. A summary that release 0.4.0 made, or a compaction that has purged the abort, still hides it.
