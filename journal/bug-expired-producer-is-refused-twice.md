# An expired producer's next batch was refused twice

A model saw Sarama 1.50 hang after these refusals.

**Cause.** Without the producer's row, only three attempts showed that a batch had not overtaken its predecessor.

**Fix.** The search for an expired producer's retry now runs at the first attempt, and also recognizes the batch's predecessor. Sarama itself was not run.

**Rejected.** Accepting every ID in the expired range. That range also contains producers that have not written to the partition yet, whose
[first batch could be lost](ambiguous-batches.md).

**Test.** `LateRetryTest.nextBatchOfAnExpiredProducerIsAcceptedAtTheFirstAttempt`.

**Cost.** Each attempt reads up to 64 MiB before the last offset of any expired producer.

**Open.** A producer whose last batch is older than that, or is deleted, is still refused twice
(`expiredProducerWhoseBatchesAreDeletedIsAcceptedAtTheFirstAttempt`, expected to fail).
