# librdkafka committed without its first batch after the abort of an unacknowledged one

A tester (a model) aborted a transaction with a stored but unacknowledged batch, and paused the coordinator during the next one. Its first batch reused the aborted sequence and timed out.
The second was next in sequence and was appended. librdkafka reported both as delivered, and committed. 0.4.0 has the bug too.

**Cause.** Only the batch that reuses a sequence reveals the conflict. Any retriable error of that batch, on any broker, let its successor pass.

**Fix.** `SequenceReuse` lets a batch open a transaction within a producer epoch only if it is provably the oldest. [The decision](../decisions/batches-after-an-abort.md) has the options.

**Test.** `ParticipantTest.secondBatchDoesNotOpenATransactionAfterTheAbortOfAnUnacknowledgedBatch` and `secondBatchDoesNotOpenATransactionAfterTheFirstHasTimedOut`.
With librdkafka 2.14.1 and the tester's pauses, the transaction now fails with an abortable error (one run).
The simulated clients reuse no sequence and `transactions.pml` has one batch per partition and transaction, so neither shows the bug. 120 seeds of `TRANSACTIONS` pass with 314 such rejections.

**Cost.** Two retries of a partition's first batch, if the previous batch was aborted and was not acknowledged on this connection. The same applies after a reconnection or an election if the previous batch is below the log start or no longer covered by the index of aborted transactions.
It affects librdkafka and clients with an unknown software name, such as Sarama, which was not run.
