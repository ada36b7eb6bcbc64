# A disk rollback restored a value whose tombstone a follower had removed

A known issue: after a rollback that is [not recognized](../../docs/internals/controller.md#old-disks), a replica served a deleted value until its next pass. It was not run on real processes.

**Cause.** A replica allowed its peers to purge a tombstone while a rollback could still undo its own pass unnoticed.

**Fix.** `CleanOffsetHistory` keeps the WAL sequence number at which each clean offset was durable. That offset expires only once the directory's witness has reached it.
An older disk then gets a new directory ID, and is admitted only when it is as clean as the leader.

**Failed attempt.** A second round of `ExpiryRequest` announced the purge offset to every replica. It was not stored, so it failed after a restart of the leader, or if the restored replica led. It is removed.

**Tests.** `CompactionTest`: `tombstoneStaysWhileAnUnrecognizedRollbackCanRestoreTheValue` and `tombstoneIsRemovedOnceTheWitnessCoversThePass`. The model checks `compaction-rollback` and `no-clean-witness`.

**Cost.** A tombstone stays until the next witness, about 3 s after the pass, even with a lower `delete.retention.ms`. A replica on 0.2.0 does not wait for its witness.
