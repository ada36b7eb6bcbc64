# librdkafka with `retries=0` stored records twice

**Found by** a tester (a model). A leader received nothing from the other nodes for 4 s, and 200 to 300 records of a producer without idempotence were stored twice, each with one successful delivery report.

**Cause.** librdkafka retries `NOT_LEADER_OR_FOLLOWER` without counting the retry. [An earlier fix](forwarded-attempt-stored-twice.md) avoided that error for an appended batch in `ForwardingQueue` alone.
An unconfirmed leader, a closed replica and a former leader that may not forward still sent it.

**Fix.** Every rejection passes through `IncomingBatch.rejectBatch`, which now turns that error into `REQUEST_TIMED_OUT` for any batch without a producer ID that may be stored.
The uncounted retry of a batch that is not stored could follow later batches. So librdkafka gets `KAFKA_STORAGE_ERROR` for those, with the leader hint. It refreshes its metadata and counts the retry.

**Tests.** `ForwardingTest.uncommittedBatchOfAnIsolatedLeaderTimesOut` and the two that follow it; `ForwardedProducerTest.rejectsWithAnErrorThatTheClientCountsAsARetry`.

**Cost.** Without idempotence, librdkafka uses up its `retries` while a partition has no leader, and reports a disk error in the end. Its default is unlimited.
The Java client does not refresh its metadata at `REQUEST_TIMED_OUT`, so its next attempt goes to the same broker.
