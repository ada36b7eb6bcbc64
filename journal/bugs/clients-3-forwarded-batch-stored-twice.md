# A forwarded batch was stored twice after a second handover

A tester (a model) stopped the new leader between a refusal and its retry.

**Cause.** Only the leader that had accepted the batch knew that a retry was due, and only for 30 s.

**Fix.** The replication stream carries each awaited retry ahead of its batch, and its removal. An entry lasts 10 minutes. A full table refuses forwarded
batches instead of evicting one.

**Rejected.** A mark in the stored batch would change the producer's bytes, and could not record that the retry has arrived.

**Tests.** `ForwardingTest.nextLeaderRecognizesTheRetry` and `nextLeaderStoresAnIdenticalBatchAfterTheRetry`.

**Cost.** Three entry types in protocol version 3. The entries are in memory, so a restart of all replicas loses them.
