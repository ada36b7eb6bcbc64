# A new owner's only commit was dropped when it exited

**Found by** the author (a model) of [the rule for closed connections](late-request-behind-delayed-heartbeat.md), by reading.

**How it showed.** A member took over a partition, sent one commit and closed its connection. On real processes, with a minimal protocol client, 5 of 5 such commits were lost.

**Cause.** The commit could be as old as its connection, so the previous owner's last commit counted as a later one.

**Fix.** A SyncGroup proves that its client has received the JoinGroup response. `ConnectionIdleTime` makes that response's time a lower bound for all requests behind the SyncGroup.
The previous generation's commits precede it. Such a commit is also no longer held. The same run lost 0 of 5.

**Test.** `CommitOrderTest.storesTheOnlyCommitOfANewOwnerThatExitsWithoutWaiting` fails without the fix.

**Second fix.** A member that joins on another connection sends no such SyncGroup. The stored membership now has the start time of its generation, which is a lower bound for that generation's commits.
It costs up to 8 bytes per membership entry. `storesTheOnlyCommitOfANewOwnerThatJoinedOnAnotherConnection` fails without it.

**Still open.** A consumer with a manual assignment, or a restarted static member that keeps its generation and joins on another connection, sends no such proof: `storesTheOnlyCommitOfAManuallyAssignedConsumerThatExitsWithoutWaiting`.
For the former, the broker's input equals that of a late commit pipelined behind a delayed OffsetFetch, which must not overwrite an acknowledged one.
Counting the gap after the OffsetFetch response as proof was rejected: a tester has already shown an overwrite behind [such a gap](late-request-behind-delayed-heartbeat.md).
