# The deletion checker does not exempt a replaced ISR

`simulate --tiered --scenario FORCED_ELECTIONS --seed 30` fails on `25486450` with "broker-2 serves offset 27 of epoch 16, although a leader has shown log start offset 82".
On `d2bbb977` the seed passes, without a change to the checker.

| Simulated time | Event |
|---|---|
| 30.4 s | Leader 2 and follower 1 are cut off from broker 3 and all controllers. The two are a quorum of the ISR, so they keep serving |
| 31.1 s | The controller stores a deletion up to offset 128. It returns `TIMED_OUT` |
| 32.3 s | A forced election makes broker 3 the leader. It applies that deletion |
| 33.4 s | The checker finds that broker 2, which is still cut off, serves those records |

Every deletion above offset 27 timed out or was refused, and the store has no part. This is the [protocol limit](../../docs/concepts/guarantees.md#protocol-limits) of a replaced ISR.
Its row said "a whole ISR", but with quorum commit the leader and one follower suffice.

Seed 3154 failed on `58cb6212` [for the same reason](../decisions/tiered-replicas.md#what-the-simulator-found). Seeds 3130 to 3189 pass since the schedules have changed.

`DeletionChecker.checkNoDeletedRecordIsServed` still reports it, so other seeds can fail in this way. An exemption must keep failing for a deletion that was acknowledged.
