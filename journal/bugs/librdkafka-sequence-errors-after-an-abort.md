# librdkafka got sequence errors after an abort

Testers (models) had seen an abortable "skipped sequence numbers" under faults, and one fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`, without logs.
A run of 170 s under faults that flushed before most aborts had neither. One of 100 s that flushed before half of them had one of each, with the client's debug log and a trace in the broker.

**Cause.** librdkafka aborts without raising its epoch, and gives the sequences of the records that it purges from its queue to the next ones.

| Error | Trace |
|---|---|
| Fatal | Sequence 11 was stored, its connection broke, and the abort purged its retry. The next transaction sent sequence 11 again. A success would have committed without that record |
| Abortable | The partition had sequence 4, and the client expected the acknowledgment of 5. After an abort without a flush, it sent 6. That a batch was in flight during the purge is inferred |

Both responses were right, and the expiry of the transactional ID, which the tester suspected, is no part of either.

**Fix.** A transactional librdkafka producer gets `UNKNOWN_PRODUCER_ID` instead of the sequence error. It then aborts and raises its epoch. Its name selects only the code, not what is stored.

**Test.** `TransactionalPartitionTest.sequenceErrorHasACodeAfterWhichTheClientAborts`. With librdkafka, two stalled followers and an abort before the retry, the producer failed for good in 2 of 2 runs before, and committed after one abort in 2 of 2 afterwards.

**Cost.** None. The transaction that meets the error is still aborted.
