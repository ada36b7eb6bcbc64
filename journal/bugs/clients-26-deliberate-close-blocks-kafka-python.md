# The coordinator's deliberate close blocked a transactional kafka-python producer

**Found by** a tester (a model), without a fault. An input partition returned to an earlier producer, whose next transaction never ended.

**Cause.** The coordinator closed the connection of a TxnOffsetCommit that might be old, and counted on a repetition. kafka-python drops a request whose
coordinator's connection has failed.

**Fix.** It now gets the probe and the wait, like KafkaJS, for EndTxn too. It closes a connection at a timeout, so the probe is reliable.

**Test.** `TransactionApisTest.clientWithoutRetriesCommitsOnAnIdleConnectionOnceItIsConfirmed`.

**Cost.** Up to 500 ms for such a transaction.
