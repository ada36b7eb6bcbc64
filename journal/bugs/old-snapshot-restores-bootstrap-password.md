# A snapshot of 0.2.0 restores a deleted user's bootstrap password (partly fixed)

**Found by** a tester (a model).

**How it showed.** The bootstrap user was deleted while a standby controller ran 0.2.0. That controller wrote a snapshot, was upgraded and became active. A restarted broker then accepted the bootstrap password.

**Cause.** Such a snapshot omits the deleted users, and the revision and creation version of a credential. So controllers had different states at one metadata version.

**Fix.** The entry that raises the cluster version repeats that state of the active controller. On real processes, the password stays refused.

**Cost.** That entry grows by one record per deleted user and affected credential. A broker that learns a creation version from it closes that credential's sessions once.

**Still open.** The controller that raises the version may itself have loaded such a snapshot, and `LossAcceptance` raises the version without these records. The upgrade steps now remove the bootstrap settings.

**Rejected.** Clearing the deleted users when the version rises: all controllers would agree, but on accepting the password.

**Tests.** Two tests of `CredentialUpgradeTest` fail without the fix. `versionChangeRestoresADeletedUserThatOnlyAStandbyHas` is expected to fail.
