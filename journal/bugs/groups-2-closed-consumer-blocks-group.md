# A consumer that closed during its first join blocked its group

A tester (a model) closed a Java consumer half a second after it subscribed. The group refused commits and deletion for 45 s.

**Cause.** After the deferral's `NOT_COORDINATOR`, the client had no coordinator and sent no LeaveGroup, so its pending ID stayed for a session timeout.

**Fix and cost.** See [the removal of the deferral](groups-1-java-2.8-never-joins.md).

**Test.** `InitialRebalanceDelayIT.consumerThatClosesDuringItsFirstJoinLeavesTheGroup`, with a delay of 3 s, since the default of 0 would hide the bug.
