# A leader's slow disk stalled consumers at the handover target

A tester (a model) found it on real processes. The target answered each Fetch without records or an error for as long as the handover was deferred.

**Cause.** A replica expected the leadership for as long as the metadata named it as the target, or showed a quorum election. Both can last without bound.

**Fix.** It expects that for 1 s, and then wakes the waiting fetches, which return `NOT_LEADER_OR_FOLLOWER` for that partition. The group coordinator uses the same answer.
A later election is still announced by the end of the leader's stream. Appends keep the old condition, since they bound their own wait.

**Test.** `ReaderRedirectTest.handoverTargetExpectsADelayedElectionOnlyBriefly`.

**Cost.** In a slower election, a consumer gets an error and retries instead of waiting at the broker.
