# A follower's consumer of many idle partitions saturated their leader

**Found by** a tester, which is a model, after [the fix](follower-reports-outdated-log-end.md) that added confirmations. With 1,000 partitions, the median latency was about 90 ms instead of 6 ms.

**Cause.** Each request of one message had its own arrival time, so each made the leader send another message to every follower. Each response checked all open requests.

**Fix.** The requests of one message share its arrival time, and so one round trip.

**Test.** `LeadershipConfirmationTest.confirmationRequestsOfOneMessageShareARoundTrip`. The simulated clock is constant during a task, which hid the bug, so the test advances it at each read.

**Cost.** One clock read per message.
