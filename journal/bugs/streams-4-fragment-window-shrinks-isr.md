# The fragment window removed healthy followers from the ISR

**Found by** a tester (a model) of an [earlier fix](large-batch-stalls-partitions-and-rotates-leaders.md). With a round trip of 20 ms, bursts of 36 batches of 2.1 MB shrank ISRs.
At 100 Mbit/s, batches of 16 MB got the leader demoted.

**Cause.** Fragments have a quarter of the connection's window, and the lag timeout did not allow for that.
Once the last fragment was written, the responses to all unacknowledged fragments also counted as delay samples for the broker's health.

**Fix.** A transfer lasts until the follower answers a later message, and gives one delay sample. Meanwhile the lag timeout is multiplied by the ratio of the windows, unless the follower is silent.

**Tests.** `BatchFragmentTest.waitForTheFragmentWindowDoesNotShrinkTheIsr` and `batchGivesOneDelaySample` fail without the fix. `transferDoesNotDelayTheRemovalOfAnUnresponsiveFollower` checks the exception.
On real processes, neither workload shrank an ISR or moved a leader (1 run each).

**Cost.** During a transfer, a follower that lags but responds is removed up to 4 times later, after at most 5 s.
A burst still takes 0.8 to 1.3 s, where the tester measured 0.26 s without fragments.
