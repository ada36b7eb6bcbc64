# A batch to a former leader passes an earlier one that waits for a flush

**Open.** A reviewer (a model) found that [a protocol limit](../decisions/retry-order-limits.md#outdated-metadata-narrowed) was stated too widely.

**Symptom.** A client without idempotence sends x to the leader, which holds it for a slow flush. It then follows outdated metadata, and sends y to a former leader over 100 ms later. y is stored first.

**Cause.** A batch waits only for lower ingress epochs, and y has the lower one.

**Why it is not fixed.** y would have to wait for x. But the flush for which x waits covers every batch that the former leader has forwarded when its input is dispatched, which can include y.
Each flush would need to exclude batches by their arrival time, at every former leader, and `spec/forwarding.pml` has no times to check that with.

**Test.** `HandoverBarrierTest.laterBatchAtTheLeaderInBetweenDoesNotPassOneThatWaitsForAFlush` is expected to fail.
