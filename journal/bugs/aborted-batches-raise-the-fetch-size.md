# Aborted batches raise librdkafka's fetch size

If an aborted transaction overlaps an open one, a `read_committed` fetch at the tail finds only aborted batches before the last stable offset. It returned a gap batch for them.
librdkafka doubles its fetch size for each result without records, and reports `MSG_SIZE_TOO_LARGE` from the eleventh on. A tester got 10 errors in 20 rounds, twice, and none on Kafka 4.4.

Compaction rarely leaves a gap at the log's end, so reusing its rule looked safe. With transactions it is the ordinary case.

Such a result now has an abort control batch at the last aborted offset. It exists only in the response. Returning the aborted batches, as Kafka does, would need the list of aborted transactions.
The same test now gives no error in 20 rounds. KafkaJS and kafka-python read exactly the committed records of the same pattern.
