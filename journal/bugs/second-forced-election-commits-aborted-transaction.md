# A second forced election takes an aborted transaction for committed

**Open.** It was a known issue without a test, and a model wrote one.

**Symptom.** A replica cannot read the commit batch that its rollback discards, and is forced to lead before it has the first winner's abort batch. The transaction is then neither open nor aborted.

**Cause.** The rollback reopens only the transactions that it can read or that the leader lists as open. See [the earlier fix](evicted-commit-marker-splits-replicas.md).

**Test.** `TransactionLogTest.replicaThatIsForcedToLeadAfterItsRollbackDoesNotTakeATransactionForCommitted` is expected to fail.
