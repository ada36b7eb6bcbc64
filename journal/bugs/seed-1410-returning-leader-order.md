# A re-elected leader reordered batches without idempotence

Simulator seed 1410 on 7984603d failed P5. The leadership moved from broker 2 to 1 and back within 35 ms. Broker 2 refused batch 1823 of a Java
producer, because its forwarding failed. It then held 1825, 1826, the retry of 1823 and 1832, and stored 1832 before 1825 and 1826.

**Cause.** `AppendAdmission` decides the held batches in passes. A batch that waits for a predecessor does not block its connection, since the
predecessor arrives behind it. When the predecessor was appended in a pass, that pass continued with the later batches, and only the next one
released those that had waited.

Reading the code showed a second cause, which a test confirmed. Only the 100 ms wait of a connection's first batch kept a re-elected leader from appending
ahead of a batch that it was still forwarding. Forwarding to a stalled broker fails after 800 ms.

**Fix.** A pass restarts from the oldest held batch as soon as a wait may have ended. A leader holds a batch while `BatchForwarder` has an open one of
the same connection and partition. If that one is refused, `RetryOrder` orders the retries.

**Tests.** `ForwardingTest.newBatchDoesNotOvertakeOneThatWaitedForARetry` and `reelectedLeaderDoesNotAppendAheadOfABatchThatItIsForwarding`.
The first fix alone makes the seed pass on 7984603d.

**Cost.** Not measured. While a batch waits for a predecessor, each append of a pass decides the earlier held batches again. After a re-election, a
connection's batches of the partition can wait for 800 ms.
