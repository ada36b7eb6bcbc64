# A position of a discarded history blocked the quorum

**Found by** one failure of `ControllerRecoveryIT.newerDiskIsNotOverwrittenByControllersThatContinuedFromOldDisks` on a loaded machine. After the documented remedy, the
controller with the newer disk refused every candidate, itself included, because its bound was at term 5 of the discarded history.

**Cause.** A follower's summary ends at its last metadata entry, but its applied position includes the entry with which Raft starts a term. Between an election and the first metadata
entry, the follower therefore saw no conflict and answered, and the peer kept that position.

**Fix.** A status request is checked against the summary at the applied position.

**Rejected.** Reporting only the position of the last metadata entry. Raft's own entry may be what committed it, so a candidate without it could pass that bound.

**Test.** `MemberHistoryTest` covers the rule; its first test fails if the summary is compared as before. The race itself was not reproduced again.

**Cost.** A follower that has not yet published a summary of what it has just applied can refuse one poll.
