# A consumer that polled rarely never joined

A tester (a model) called `poll(Duration.ZERO)` every 15 s in a new group, and got no assignment in 600 s.

**Cause.** After the deferral's `NOT_COORDINATOR`, the client needed three polls to join again. Its pending ID expired first, and the next join was deferred again.

**Fix and cost.** See [the removal of the deferral](groups-1-java-2.8-never-joins.md).

**Test.** `InitialRebalanceDelayIT.consumerThatPollsRarelyAndWithoutWaitingGetsItsAssignment`, with a delay of 3 s, since the default of 0 would hide the bug.
