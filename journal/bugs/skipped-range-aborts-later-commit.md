# Skipping an old lost range aborted half of a later commit

A tester (a model) destroyed an early range of the offsets topic on all replicas, and set `offsets.skip.lost.ranges`. A commit that was acknowledged long after that range became visible in only one of its two topics.

**Cause.** The replay ignores an update whose number is not the stored one. After the gap, that held for every later update of the ID, including its decisions. The coordinator then reported the committed transaction as orphaned.
Reading found two more faults. A replica that had applied the range ignored the updates of the coordinator that had skipped it, and did not fence its producers. And an earlier leader's snapshot in the log cleared the record of the skip.

**Fix.** Each update [carries its base state](../decisions/transaction-updates-after-a-gap.md), which a replica adopts if the ID has not changed since the writer read it. A `ProducersInvalidated` entry makes every later coordinator retire the older producer IDs. Only a snapshot from after the skip clears its record.

**Tests.** `SkippedTransactionUpdatesTest`.

**Cost.** An update grows by its base state, and a decision by its participants. Entries that 0.4.0 wrote have no base state, and behave as before until a snapshot replaces them. A decision that is itself in the lost range, and undelivered, is still lost.
