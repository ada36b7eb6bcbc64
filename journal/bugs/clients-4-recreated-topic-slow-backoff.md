# A producer with a backoff above 2 s failed after its topic was recreated

A tester (a model) saw 126 of 180 sends time out.

**Cause.** Each refusal evicted the attempt counts that were older than 2 s, just before their own batches were decided.

**Fix.** Attempt counts stay for 10 minutes, or for 60 s while the connection's history is full.

**Tests.** `LateRetryTest.unknownProducersContinueWithAnyBackoff`.

**Cost.** A connection keeps its refusals longer, within the same limits.
