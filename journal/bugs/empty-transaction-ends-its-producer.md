# EndTxn for an empty transaction ended its producer

Testers (models) saw the fatal `INVALID_TXN_STATE` in two clients: in Java 4.4 at a commit without any fault, and in librdkafka at an abort during a failover.

**Causes,** read in the clients' source and then reproduced:

- Java's sender tests for unsent batches before it locks its request queue. A `send` and a commit in between make EndTxn overtake the batch. Pausing the sender there showed it at the first commit.
- librdkafka up to 2.14 counts an AddPartitionsToTxn that got a retriable error as sent, and so aborts a transaction that never started. Stopping two of three brokers during a transaction's start showed it at the first attempt.

**Fix.** `EmptyTransactionErrors` selects an error from which each recovers. Java gets `CONCURRENT_TRANSACTIONS` once, and sends its batches before the retry. librdkafka gets `INVALID_PRODUCER_ID_MAPPING`, and completes the abort with a new epoch.
A success for the abort was rejected: without KIP-890 it may belong to the previous, committed transaction, and KafkaJS can abort after a failed commit.

**Tests.** `EmptyTransactionTest`.

**What remains.** If the Java transaction has earlier batches, the commit that overtakes its last ones looks like any other, so no broker can refuse it. This follows from the source, and a `flush` before the commit avoids it.
librdkafka's abortable "skipped sequence numbers" was not traced. The client raises it for a sequence error of a batch above its last acknowledged one, which an abort that purges batches in flight makes possible. Its epoch bump is what keeps those batches out of the next transaction.
