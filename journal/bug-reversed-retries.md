# Refused batches without idempotence were stored in reverse order

Testers (models) listed it from simulator failures. The `reversed-retries` scenario of `experiments/client-faults/run.py` shows it with kafka-python:
2 of 8 partitions were reversed, and 4 of 8 on Apache Kafka 4.4.0.

**Cause.** The Java client and kafka-python put each refused batch at the front of their queue. The broker remembered only the oldest refusal, for 50 ms.

**Fix.** A connection's `RetryOrder` keeps the order in which its batches were first refused, also before the topic is known. The leader holds a retry until
its predecessors have returned, as it does for a sequence gap.

| Rejected option | Reason |
|---|---|
| Hold the batches until there are enough replicas | The refusal is promised, and the client's request timeout reverses them too |
| Only hold a retry, and never refuse it | Requests for other partitions fill the client's in-flight limit, so the predecessor is never sent |

**Tests.** `RetryOrderTest` and `ProduceTest.refusesReversedRetriesAfterAnUnknownTopicAppears`.

**Cost.** An early retry delays its connection's responses by up to 100 ms, and can use two more of the client's `retries` per missing predecessor.

**Open.** The order belongs to the connection, so retries on another one are still reversed (`RetryOrderTest.retriesOnAnotherConnectionKeepTheirOrder`,
expected to fail). A new batch that arrives over 50 ms after the refusal was written passes the retries.
