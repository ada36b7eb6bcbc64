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

**Tests.** `RetryOrderTest` and `ProduceTest.rejectsReversedRetriesAfterAnUnknownTopicAppears`.

**Cost.** An early retry delays its connection's responses by up to 100 ms, and is refused for 2 s and two more attempts if the client has abandoned a predecessor.

**Three bugs of that fix,** found by a tester (a model) with the Java producer. The retry of a batch that had failed after its append counted as a new batch,
which discarded the order (`retryOfAnAppendedBatchIsNoConfirmationOfAbandonment`). And a retry waited until the permanent error of its predecessor was written, which
follows its own response, so the connection hung (`retryDoesNotWaitForAPredecessorThatIsRejectedPermanently`). That error now removes the entry, and the wait ends
with the batch's timeout. With those two fixed, the tester's script still showed 13 reorderings in 12 outages: a batch with a short backoff made its three attempts
while its predecessor was in a long one (`retryDoesNotPassAPredecessorWhoseBackoffHasNotEnded`). Attempts now count only from 2 s after the predecessor's refusal, which
`retriesPassAnAbandonedBatchInOrder` therefore waits for. The script then showed none in 16 outages. Each new test fails without its change.

**Open.** The order belongs to the connection, so retries on another one are still reversed (`RetryOrderTest.retriesOnAnotherConnectionKeepTheirOrder`,
expected to fail). A new batch that arrives over 50 ms after the refusal was written passes the retries.
