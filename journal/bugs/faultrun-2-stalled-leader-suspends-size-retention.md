# A leader on a stalled disk suspended size retention of a compacted topic

A tester (a model) stalled the leader's disk of a `compact,delete` topic for 60 s. Every replica grew to 21 times `retention.bytes`, against 3 times in 0.4.0, whose leader moved for idempotent producers.

**Cause.** Only the leader decides on retention, and it counts only segments that its own passes have compacted. It [stayed](../decisions/long-disk-stalls.md) without a limit.

**Fix.** It moves once its log exceeds twice the limit plus `segment.bytes`. Taking the sizes from a follower would avoid the move, but needs a new message.

**Cost.** That move also happens while a producer without idempotence is connected, and can then reorder its batches like any other. The alternative fills the healthy disks.

**Test.** `SlowLeaderDiskTest.leaderMovesOnceItsDiskSuspendsSizeRetention`.
