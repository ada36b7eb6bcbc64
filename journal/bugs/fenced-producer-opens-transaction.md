# A fenced producer appended after `initTransactions` had returned

A tester (a model) delayed a coordinator's packets. The previous producer's next batch was appended after its successor's initialization, and held back `read_committed` consumers until it was aborted as an orphan.

**Cause.** The coordinator granted the batch from its committed state, while the initialization was being written. The registration followed that entry and was ignored, so the partition never got the new epoch.

**Fix.** `Grants` orders the two. Once a write that ends a transaction has started, even one that has timed out, there is no further grant for that number. Before such a write, the coordinator registers every partition that has a grant. The decision then reaches that partition before the initialization returns. This covers timeouts, aborts and pending offsets too.

**Tests.** `TransactionCoordinatorTest.initializationInProgressPreventsGrants` and `initializationFencesThePartitionOfAnUnregisteredGrant`, and the check `transactions-fencing`.

**A case remains.** A coordinator that fails between a grant and its registration takes the grant with it. The batch is never acknowledged, and is aborted. Only waiting for the registration's commit would prevent its append, which adds a commit to the latency of every transaction.
