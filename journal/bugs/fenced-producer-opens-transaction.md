# A fenced producer appended after `initTransactions` had returned

A tester (a model) delayed a coordinator's packets. The previous producer's next batch was appended after its successor's initialization, and held back `read_committed` consumers until it was aborted as an orphan.

**Cause.** The coordinator granted the batch from memory, so that the batch and its registration could commit in parallel. If that registration was ignored or lost, the partition never got the new epoch.

**Fix.** There are no grants. A batch, and the offsets of a TxnOffsetCommit, are written once the registration has committed, so every coordinator sends that partition the decision before the initialization returns.
A first fix registered each grant before the entry that ends its transaction. A coordinator that failed still took its grants with it. [The decision](../decisions/transaction-grants.md) has the other options.

**Tests.** `TransactionCoordinatorTest.initializationFencesEveryPartitionThatMayAppend`, `initializationInProgressPreventsGrants`, `ParticipantTest.batchIsAppendedOnlyAfterItsRegistrationHasCommitted`, and the check `transactions-fencing`.

**Cost.** One more commit before a transaction's first batch for a partition, with KIP-890. Back-to-back transactions took 19% longer with one producer, and 11% with 16.
During an upgrade, the case remains while both the coordinator and the partition's leader run 0.4.0.
