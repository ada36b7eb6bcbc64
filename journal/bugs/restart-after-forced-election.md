# A restart just after a forced election or a log search needed another forced election

**Found by** a tester (a model). The winner of a log search was killed before a follower had joined its ISR. All 60 partitions stayed offline although every disk was intact,
and neither `cluster status` nor the log named the remedy. `force-election` lost nothing there.

**Cause.** The election revokes the followers' directories, so only the winner is intact, and the next recovery election needed two intact replicas.

**Fix.** A recovery election also ends when every admitted replica has answered, each one that is not revoked is intact, and an intact one has the highest position. A revoked
replica holds no counted copy until it is readmitted, and a lost disk keeps its recorded ID, so the two cases differ in the metadata. The followers stay revoked.

**Rejected.** Electing the winner on its own answer. It may have lost records unnoticed, which a revoked follower still has. So an operator must still decide if a revoked replica
stays down or has a higher position, even if that is only an entry that the winner had not synced.

**Tests.** `LogSearchTest.winnerLeadsAgainIfItRestartsBeforeAFollowerHasJoined` failed before. The three `RecoveryElectionTest.forcedWinner…` tests cover an absent follower, a higher one
and a wiped winner. The model has the rule as `HAS_ALL_COPIES`. The case was not repeated on real processes.

**Cost.** None; no format changed.
