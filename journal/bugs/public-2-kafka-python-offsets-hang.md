# A coordinator move blocked a transactional kafka-python producer

**Found by** a tester (a model). It shows on Kafka 4.4 too.

**Cause.** kafka-python 2.3 raises an `AttributeError` in its sender thread for any error in a TxnOffsetCommit response, and never completes the call.

**Fix.** It gets no retriable error there. A loading or unconfirmed coordinator repeats the commit itself, for up to 20 s. A former coordinator closes the
connection after 100 ms, and the client then finds the successor.

**Test.** `TransactionApisTest.kafkaPythonGetsNoRetriableErrorForItsOffsets`. **Cost.** 100 ms after a move.

**Not covered,** by reading. The client drops a request for a coordinator whose connection has failed and has not been reopened. That includes its EndTxn,
if the broker that closed still coordinates its transaction.
