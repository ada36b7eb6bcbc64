# A conflicting epoch marker kept a follower in a subscription loop

**Found by** a tester (a model), on real processes. After an accepted loss of metadata, a replica stayed outside the ISR and subscribed thousands of times per second.

**Cause.** The leader had epochs 0, 1 and 2. The follower had 0 and another history's 2. It lacked the epoch before the conflict, so it subscribed again to
query the leader's end of epoch 0. The outline precedes that response, and its conflict ended the subscription again.

**Fix.** After a conflict, the follower computes the last common epoch and its end from the outline.

**Test.** `RetainedLogTest.followerThatLacksTheEpochBeforeAConflictingMarkerCopiesTheWinner` fails without the fix. The simulator and the models have one metadata history.
The reproduction on real processes passes with the fix.

**Cost.** No change of format or protocol.
