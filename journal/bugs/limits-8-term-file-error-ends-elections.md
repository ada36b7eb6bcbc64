# One failed write of the term file ended elections for good

A tester (a model) made one write fail during an election. The only electable member stayed a candidate.

**Cause.** Ratis logs the error and ends its election thread. A probe of another file once per second missed short faults.

**Fix.** `RatisThreads.hasElectionFailed` detects a candidate without an election thread, and `PeerRequestHandler` a failed write in a vote or append. The member restarts as after a full disk, and exits if its first write of the term file fails too. The periodic probe is gone.

**Tests.** `QuorumWriteFailureTest.onlyElectableMemberLeadsAfterOneFailedWriteOfItsTermFile`, `PeerRequestHandlerTest.restartsMemberAfterFailedWriteOfTermFile`.

**Cost.** The check depends on the name of a Ratis thread. If that changes, every election restarts its member and the quorum tests fail.
