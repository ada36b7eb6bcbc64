# Controllers of a new formation overwrote the real logs

A tester (a model) started all controllers without their volumes, and then mounted those one at a time. All metadata was lost.

**Cause.** Two formations with the same `cluster.id` and voter IDs were one Raft group, in which the higher term wins.

**Fix.** Each request between controllers carries the sender's `LogSummary`. The receiver refuses it if one log lacks an entry that the other knows to be committed although Raft guarantees that it has it, or if one term has two branch IDs. Both then treat the other as unreachable. Entries record the leader's committed version for this. Comparing formation IDs alone was rejected: a crash during formation legitimately leaves an uncommitted one, and restored disks have the same ID.

**Tests.** `LogSummaryTest`; `ControllerRecoveryIT.realDisksReturnOneAtATimeToControllersOfAnotherFormation` and `newerDiskIsNotOverwrittenByControllersThatContinuedFromOldDisks`.

**Cost.** About 10 bytes per retained term and 4 per broker in each Raft request. A disk cannot prove that its last entries were committed, so an admin change [is followed by another](decision-only-on-stopped-nodes.md).
