# The backlog limit timed out short, overlapping transactions

A tester (a model) ran four producers with transactions of 3 s on one compacted or tiered partition, whose healthy directories had 1.8 reserves free. All writes stopped, and the producers failed at `transaction.timeout.ms`. The backlog limit had introduced this.

**Cause.** A circular wait. The backlog included the whole newest segment, which compaction and eviction skip while it has an open transaction. Nothing rolled it, and the open transactions could not end before their next batches were admitted.

**Fix.** The segment that contains the last stable offset counts only from that offset. Without spare space, a compacted or tiered log with an open transaction rolls at a quarter of the backlog limit, so that its stable records can be freed.

**Test.** `AppendSpaceTest.overlappingTransactionsDoNotStopTheLogAndTheirBacklogIsFreed`.

**Cost.** Smaller segments for those logs below two reserves. The options and the remaining limit are in [the decision](../decisions/disk-space-admission.md#overlapping-transactions).
