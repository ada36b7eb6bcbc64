# A new owner's only commit was dropped when it exited

**Found by** the author (a model) of [the rule for closed connections](bug-late-request-behind-delayed-heartbeat.md), by reading.

**How it showed.** A member took over a partition, sent one commit and closed its connection. On real processes, with a minimal protocol client, 5 of 5 such commits were lost.

**Cause.** The commit could be as old as its connection, so the previous owner's last commit counted as a later one.

**Fix.** A SyncGroup proves that its client has received the JoinGroup response. `ConnectionSilence` makes that response's time a lower bound for all requests behind the SyncGroup.
The previous generation's commits precede it. Such a commit is also no longer held. The same run lost 0 of 5.

**Test.** `CommitOrderTest.storesTheOnlyCommitOfANewOwnerThatExitsWithoutWaiting` fails without the fix.

**Still open.** A consumer with a manual assignment, or one that joins on another connection, sends no such proof: `storesTheOnlyCommitOfAManuallyAssignedConsumerThatExitsWithoutWaiting`.
For the former, the broker's input equals that of a late commit pipelined behind a delayed OffsetFetch, which must not overwrite an acknowledged one.
For the latter, the coordinator could use the start time of the commit's generation. That was not tried.
