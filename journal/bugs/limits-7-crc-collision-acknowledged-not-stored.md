# A batch with the CRC of a forwarded one was acknowledged and not stored

A tester (a model) sent other records with the same length and CRC-32C, and got the first batch's offset.

**Cause.** `AwaitedRetries` matched a retry by checksum. `RecordComparison` and the answer for a producer's last five batches also trusted a CRC.

**Fix.** Awaited retries and `RecordComparison` use SHA-256. A remembered idempotent batch is compared with the log, and its checksum counts only once the
original is gone.

**Why forwarding stays.** These options were weighed by reading, not built:

| Option | Result |
|---|---|
| Remove it | The Java client and kafka-python reverse their refused batches, so every handover would reorder them |
| Forward and answer with success | No retry to recognize, but the client stays on the former leader. A graceful stop then cuts off stored batches, whose retries need recognizing after all |
| Keep it, and remove each guess | Chosen. Refusing to forward only costs order, so every doubt ends in a refusal |

**Tests.** `ForwardingTest.otherBatchWithTheSameChecksumIsStored`, `ProduceValidationTest.recordsWithTheSameChecksumAreNotTheSame`,
`LateRetryTest.otherContentWithTheSameChecksumIsASequenceError`.

**Cost.** An idempotent retry reads its original. It waits for a cold read, and gets a retriable error while that range is absent or corrupt on the leader.
