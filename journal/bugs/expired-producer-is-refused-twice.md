# An expired producer's next batch was refused twice

A model saw Sarama 1.50 hang after these refusals.

**Cause.** Without the producer's row, only three attempts showed that a batch had not overtaken its predecessor.

**Fix.** The search for an expired producer's retry now runs at the first attempt, and also recognizes the batch's predecessor. Sarama itself was not run.

**Rejected.** Accepting every ID in the expired range. That range also contains producers that have not written to the partition yet, whose
[first batch could be lost](../decisions/ambiguous-batches.md).

**Test.** `LateRetryTest.nextBatchOfAnExpiredProducerIsAcceptedAtTheFirstAttempt`.

**Cost.** An attempt reads the log below the last offset of any expired producer, if that is at most 16 MiB.

**Undone.** Reading the last 64 MiB of any larger log as well. A tester (a model) showed that these searches queue: 300 returning producers waited
60 s at the median, against 0.35 s now. `newBatchOfAnExpiredProducerReadsNothingFromALargeLog` fails with that rule.

**Open.** A producer in a larger log, or whose last batch is deleted, is still refused twice
(`expiredProducerWhoseBatchesAreDeletedIsAcceptedAtTheFirstAttempt`, expected to fail).
