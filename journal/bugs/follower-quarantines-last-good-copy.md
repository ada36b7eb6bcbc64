# A follower of the offsets topic quarantined the last good copy of a range

It was a limit in [the design of deleted prefixes](../decisions/deleted-prefixes.md), for which a model wrote a test.

**Symptom.** After a forced election, a follower with a higher log start replaced its log with the winner's. A range that was corrupt on the winner was then only in the quarantine, and reads stopped there.

**Cause.** The follower waited only for the winner's absent ranges. The winner need not even know of its corruption.

**Fix.** The follower first reads the leader's copy of its own offsets, which makes the leader find and repair any damage. A repair now also takes the part of a range above a peer's log start.
Without that, the follower waited for good if the damage began below its start.

**Cost.** One read of the follower's log on both brokers, before it rejoins.

**Test.** `DiscardedLogStartTest.followerOfTheOffsetsTopicKeepsItsLogUntilTheWinnerHasAGoodCopy`.
