# A full follower deleted the last copy of discarded records

A tester (a model) found that a full follower that had missed a forced election deleted the discarded records instead of moving them to the quarantine. The
[previous fix](full-follower-after-forced-election-never-frees.md) had introduced this.

**Cause.** The follower applies the leader's log start to the prefix that both logs share, and overestimated that prefix in two ways.

- If the leader had deleted the epoch of the divergence, the follower took the leader's log start as the end of the prefix.
- If the follower lacked the epoch that the leader named, it took its own end of an earlier epoch. The leader's end of that epoch can be lower.

**Fix.** A log keeps the markers of its last 64 deleted epochs, so the leader can still compare. The follower asks again, without truncating, until both name the same epoch. It does so with a position
that the leader cannot have, so the protocol is unchanged. If the leader's history is still too short, the follower deletes nothing. For clients, a deleted epoch still ends at the log start.

Storing the winner's position in the metadata was rejected: it does not locate the divergence of a log that lacks the winner's last epoch.

**Tests.** `FullFollowerElectionTest`: `divergedFollowerAdoptsALogStartThatPrecedesItsReturn`, which had allowed the deletion, `commonPrefixEndsInTheLastEpochThatBothLogsHave` and
`followerDeletesNothingIfTheLeaderLacksTheHistoryForAComparison`. The tester's script was not available for a rerun on real processes.

**Cost.** Up to 768 bytes more per log in checkpoints and snapshots, and the markers' heap. A full follower needs more space from the operator if the leader has deleted over 64 epochs since the divergence,
or if an older release has dropped the markers.
