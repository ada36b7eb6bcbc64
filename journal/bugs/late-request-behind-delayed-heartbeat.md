# A late commit passed behind a delayed heartbeat

**Found by** a tester (a model).

**How it showed.** A proxy delayed a librdkafka member's connection from a heartbeat on. The member timed out, closed, and committed 200 on a new connection. The heartbeat
arrived, and 100 ms later the commit of 100 with the close. The group's offset went back to 100. An admin request or DeleteRecords behind any answered request had the same gap.

**Cause.** A request counted as sent after its connection's previous response. Clients pipeline, so the response to the delayed heartbeat made the old commit look new.

**Fix.** In `ConnectionIdleTime`, reads keep the start of the silence until the close deadline of its first read. Commits, deletions, admin requests and DeleteRecords all take their origin from there.

**Tests.** `OffsetApisTest.dropsLateCommitBehindADelayedHeartbeat`, `OffsetQueryTest.retransmittedDeletionBehindACompletedRequestHasNoEffect` and `ConnectionIdleTimeTest`.
The tests' `WireClient` now uses that class instead of its own copy of the rule.

**Cost.** In the first 500 ms after a silence, an admin request also conflicts with a change that its own connection has just made, and waits up to 500 ms.

A second tester (a model) measured that DeleteTopics just after CreateTopics on an idle connection took 585 ms instead of 65 ms.

**A longer gap.** That tester also showed that a commit 700 ms behind the heartbeat still looked new, although the close arrived with it. A client that has closed may have received no response at all,
so its commit now conflicts with every foreign write since the silence before its connection's latest commits, or since the accept (`dropsLateCommitLongAfterADelayedHeartbeat`).
That [dropped the first commit](commit-after-takeover-is-dropped.md) of a consumer that takes over a partition and exits without waiting.

**Left.** After such a gap, the wait for a close that has not arrived yet still relies on the shorter silence. That is a case of [the late close](retransmitted-admin-request.md).
