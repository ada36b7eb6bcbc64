# A cut-off broker deleted by an outdated setting

A tester (a model) raised `retention.ms` while one broker could reach no controller, and all replicas lost 200 records.

**Cause.** Each replica applied its last known settings, with or without a lease. Compaction did the same.

**Fix.** Only the leader deletes, and only under a lease that was granted after the expiry, with unchanged settings. A valid older lease is not enough: the change may be acknowledged within it.
A pass replaces a range under the same rule. A repair adopts no log start across a forced election.

The simulator accepted any log start under `retention.bytes`, and changed no retention setting. `DeletionChecker` and the scenario `RETENTION_CHANGES` close that. Of seeds 1 to 100 of that scenario, 77 fail the check on 0.2.0, where uncompacted bytes count too.

**Tests.** `RetentionTest`: `followerWithOutdatedSettingsDeletesNothing`, `leaderWithoutALeaseDeletesNothing`, `leaseFromBeforeTheExpiryConfirmsNoDeletion`, `replicaWithOutdatedSettingsCompactsNothing`.

**Cost.** Nothing is deleted or compacted without a reachable controller, and nothing is deleted without a leader. A deletion or a short pass waits for one heartbeat.
