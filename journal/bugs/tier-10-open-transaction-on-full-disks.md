# An open transaction on a tiered topic kept the cluster full

A tester (a model) abandoned a transaction with a timeout of 60 s. The volumes filled in 30 s, and at 130 s nothing was uploaded.

**Cause.** The rule that stops tiered writes on a nearly full directory ignored the segments above the last stable offset, and full followers [could not store the abort](txn-2-open-transaction-keeps-disks-full.md).

**Fix.** Those segments count as a backlog, and a transaction's end is always stored.

**Tests.** `AppendSpaceTest.recordsAboveAnOpenTransactionAreABacklog`, and the `DISK_SPACE` scenario.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
