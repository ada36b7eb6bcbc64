# The bootstrap password needs proof that its user was never deleted

**Problem.** The password applies unless the metadata lists its user as deleted. That list could lose the name in two ways: a snapshot of 0.2.0 omits it, and 10,000 later deletions evict it.

**Decision.**

- The formation record has the cluster version. A cluster formed before 4 may have lost names, so there the password needs `sasl.bootstrap.enable=true`.
- Each broker names its bootstrap user in its heartbeats. The controller records that name for good, and its deletion is never evicted.
- One method writes every version change, with the credential state.

| Rejected option against eviction | Why |
|---|---|
| Never evict | The metadata would grow without a limit |
| The broker marks the deletion request | The request can pass through a broker with other settings |
| The name is in the registration | A rolling upgrade registers at version 3, and a controller of 0.3.0 drops the component |
| Disable the password after the first eviction | It would lock out a cluster that still uses it |
| A Bloom filter of evicted names | No message changes, but a saturated filter rejects the new name that recovers from a lockout |

**Cost.** The name's length in each heartbeat. An upgraded cluster that still uses the password needs the new setting.
