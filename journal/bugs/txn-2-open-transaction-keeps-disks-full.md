# An open transaction filled the disks, and could then never end

A tester (a model) abandoned a transaction on a compacted topic while another producer wrote. 120 s later, long after its timeout of 40 s, every topic rejected writes.

**Cause.** Compaction ends at the last stable offset. Raising that needs a decision in the offsets topic and a control batch, and full directories stored neither.

**Fix.** Uncompacted segments are a backlog, which stops its own log before the directory is full. Full leaders and followers store the end of an open transaction.

**Tests.** `AppendSpaceTest`, `ParticipantTest.fullDirectoriesStoreTheEndOfAnOpenTransactionButNoOtherControlBatch`, and the `DISK_SPACE` scenario.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
