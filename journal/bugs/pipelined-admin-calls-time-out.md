# Queued admin requests timed out while their client waited

**Found by** a tester (a model), with librdkafka. Release 0.2.0 is not affected.

**How it showed.** Of 1,200 pipelined ACL creations, hundreds got `REQUEST_TIMED_OUT` after 20 s. A CreateTopics with a timeout of 0.3 s after the deletion of that name timed out and created nothing.

**Cause.** A timeout [counts from the read](delayed-delete-removes-recreated-topic.md), and that included the broker's own 20 s for APIs without a timeout field.
The timeout also ran during the [wait for a close](retransmitted-admin-request.md).

**Fix.** The 20 s start at the dispatch, and end at most 60 s after the read. A request that waits for a close has its timeout after that wait. Both cases now pass on real processes.

**Rejected.** Exempting a connection's own changes from the version check would avoid that wait, but a timed-out request on a former controller link could then overwrite its successor.

**Tests.** `AdminTest.defaultTimeoutStartsAtTheDispatchAndEndsWithinAMinuteOfTheRead` and `DelayedAdminRequestTest.timeoutExcludesTheWaitForAClose` fail without the fix.

**Cost.** A request of a connected client can be applied up to 500 ms after its stated timeout. A request that is queued for over 60 s still times out, unlike in 0.2.0.
