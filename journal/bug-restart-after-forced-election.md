# A restart just after a forced election or a log search needs another forced election

**Found by** a tester (a model). The winner of a log search was killed before a follower had joined its ISR. All 60 partitions stayed offline although every disk was intact,
and neither `cluster status` nor the log named the remedy. `force-election` loses nothing here.

**Cause.** The election revokes the followers' directories, so only the winner is intact, and the next recovery election needs two intact replicas.

**Open.** No fix was tried. The metadata does not distinguish this revocation from that of a lost disk, after which the winner may lack committed records.

**Test.** `LogSearchTest.winnerLeadsAgainIfItRestartsBeforeAFollowerHasJoined` is expected to fail.
