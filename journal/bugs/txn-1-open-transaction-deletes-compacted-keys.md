# Size retention deleted committed keys because of a transaction that aborted

A tester (a model) committed 3 MB of keys under a `retention.bytes` of 4 MiB, wrote 5 MB in a second transaction, restarted the leader and aborted. A `read_committed` consumer got 0 of 3,000 keys.

**Cause.** After an election or a change of the settings, the leader measures what compaction would leave of the whole log. It counted the batches of open transactions as live. The window of `min.compaction.lag.ms` counted open and aborted batches too, without any election.

**Fix.** A measured size is now a lower bound for every outcome. Keys up to the log end still supersede, but only ranges below the last stable offset count, and never an aborted batch. The measurement is repeated once its backlog is stable.

The other deletions already had this property. A pass and an upload end at the last stable offset, a tombstone expires only below a clean offset, and the offsets topic is trimmed only for a committed snapshot. With `cleanup.policy=delete`, aborted batches stay in the log, so their size does not depend on the outcome.

**Tests.** `TransactionRetentionTest`. All 8 cases failed before.

**Cost.** A `compact,delete` log can exceed `retention.bytes` by what is written during its oldest open transaction. With transactions and a positive `min.compaction.lag.ms`, each replica reads a segment within that lag once more.
