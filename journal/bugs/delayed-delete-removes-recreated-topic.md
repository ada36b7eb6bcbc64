# A timed-out DeleteTopics removed the recreated topic

A tester (a model) sent two deletions to a paused broker with librdkafka, which stays connected after its timeout. The resumed broker ran the second one after it had applied the topic's recreation.

**Cause.** The second request waited behind the first. Its name was resolved, and its timeout started, only when it was dispatched.

**Fix.** The [rule for fenced brokers](controller-2-delayed-admin-request.md) uses the time of the read, not of the dispatch, and reaches back over a period in which the socket was not read. A request's timeout also starts at the read.

**Tests.** `DelayedAdminRequestTest.rejectsRequestThatIsHandledOnlyAfterTheUnfencing` and `rejectsRequestThatWaitedInAnUnreadSocketDuringTheFencing`, and `AdminTest.doesNotForwardARequestWhoseTimeoutEndedBehindAnEarlierOne`.

**Cost.** Pipelined admin requests share their time.
