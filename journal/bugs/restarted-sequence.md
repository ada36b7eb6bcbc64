# A restarted sequence with equal records was acknowledged and not stored

A model found it by reading. A client that returns to sequence 0 within a producer epoch got the old offset if its records differed only in their timestamps.

**Cause.** KafkaJS assigns new timestamps for a retry, so they were ignored for all of the last five batches.

**Fix.** Such clients send one batch at a time. So once sequence 0 has a successor, a repeat with another base timestamp is no retry, and gets the sequence error.

**Test.** `AmbiguousBatchTest.restartOfTheSequenceAfterSeveralBatchesIsASequenceError`.

**Cost.** A client that both pipelines and assigns new timestamps would get that error for a retry of its first batch.

**Open.** A restart after exactly one batch [remains ambiguous](../decisions/ambiguous-batches.md).
