# A delayed DeleteGroups or OffsetDelete erased later offsets

**Found by** a tester (a model).

**How it showed.** A proxy delayed a deletion. The Java admin client timed out, closed and repeated it with success, and a consumer then committed offset 200.
The old request arrived with its close and removed that offset. By reading, a late commit also restored a deleted offset or group.

**Cause.** [The filter for late commits](timed-out-commit-overwrites-later-commit.md) saw only commits.

**Fix.** Both deletions pass `LateCommitFilter`. A deletion needs an open connection, and waits for a possible close if another connection has committed one of its offsets during the silence.
The filter keeps the time of each group's last deletion, which conflicts with a commit in the same way. As [in the controller](timed-out-alteration-waits-in-broker.md), a write
that had been in the broker for over 1 s before a conflicting one fails even on an open connection.

**Tests.** `OffsetApisTest`: `deletionBehindALaterCommitNeedsAWaitingClient`, `dropsDeletionThatWaitedInTheBrokerDuringALaterCommit` and `lateCommitDoesNotRestoreADeletedOffset`.

**Cost.** A deletion waits up to 500 ms after another connection's commit. So does a commit after another connection's deletion in its group, even a refused one or one of other partitions. The deletion times are
in memory, so a commit of an absent offset also waits if its coordinator was reelected during the silence (`lateCommitDoesNotRestoreAGroupThatAnInterimCoordinatorDeleted`).
