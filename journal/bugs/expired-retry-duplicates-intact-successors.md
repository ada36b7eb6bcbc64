# An expired producer's retries were stored twice although their originals were intact

**Found by** a tester (a model), in a fault run with a producer expiration of 2 s.

**How it showed.** The original of the first retried batch was deleted, so that batch was stored again, as documented. So were the three after it.

**Cause.** The log was searched only while the producer had no row. The first retry created one, and its successors were next in sequence.

**Failed attempt** (`1f812f60`, reverted). The leader remembered the later batches that a search had read, searched for their retries, and accepted the gap after them. That removed the duplicates, but a tester of it showed two worse results:

- The replicated row stayed behind the acknowledged retries. After a leader change, the next batch got a sequence error, which is fatal for librdkafka.
- A client that restarted its sequences with equal records had them acknowledged and not stored.

**Rejected.** Treating every producer with fewer than five batches as unknown needs no memory. But it searches for each new producer, and accepts gaps that can hide a missing batch.

**Still open.** A fix must rebuild the replicated row from the batches that the search finds. `LateRetryTest.retriesOfAnExpiredProducerAreFoundAfterOneWhoseOriginalIsDeleted` is expected to fail.
