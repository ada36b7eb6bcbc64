# An InitProducerId that had failed fenced its own retry

A tester (a model) delayed one broker's packets. The only producer of an ID got `NOT_COORDINATOR`, retried with success, and was fenced in its first transaction.

**Cause.** A coordinator fails its held requests while its leadership is unconfirmed, but the operation stayed queued. If its conditional write was ignored, it wrote again, also after the retry. The guard against abandoned requests saw an open connection.
A failed EndTxn without KIP-890 could likewise decide the next transaction, because that transaction's AddPartitionsToTxn came on the same connection.

**Fix.** Every response cancels its operation, for InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn. A write that has started is conditional, so it either precedes the retry or has no effect.

**Tests.** `TransactionCoordinatorTest.failedInitializationDoesNotFenceItsRetry` and `failedEndDoesNotDecideTheNextTransaction`, and the check `transactions-no-cancellation`. The simulator had counted each attempt of an initialization as a possible successor, which excused this fencing. It no longer counts an instance's own failed attempts.

**Cost.** None.
