# Replicas disagreed on a transaction after a forced election

A tester (a model) forced the election of a replica that had half of a transaction, in a tiered topic. One leader then served that half as committed, and the next aborted it.

**Cause.** A rollback reopens the transactions whose control batches it discards, and found them by reading those batches. It cannot read remote, absent or corrupt ranges.

**Fix.** The leader's log outline, which precedes every rollback, lists the leader's transactions without a control batch. The follower reopens those that start below its new end. Any other one has a control batch in the leader's log, which the follower gets before its admission.
Reading the remote range would have covered neither absent nor corrupt ranges. Discarding the whole log would have removed what may be the last good copy of its prefix.

**A regression of the first version.** It also listed the transactions whose control batch the leader had, but not as committed. A follower then reopened one whose commit batch it kept, and aborted it as the next leader. A tester (a model) saw 10 served records vanish.

**Tests.** `TransactionLogTest.forcedElectionKeepsATransactionWhoseCommitTheWinnerHas` and `TransactionLogTest.forcedElectionReopensATransactionWhoseCommitIsUnreadable`.

**Cost.** 24 bytes per open transaction in an outline, which release 0.4.0 ignores and does not send. [A later fix](second-forced-election-commits-aborted-transaction.md) added the aborts that a follower lacks.
