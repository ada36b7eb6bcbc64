# After a controller election, a timed-out admin request overwrote a later change

**Found by** a tester (a model). librdkafka's `retention.ms=1000` timed out behind 400 pipelined alterations. Another client set -1, and the active controller restarted. The old request then deleted all 100 records.

**Cause.** `ResourceVersions` has the start times of its own term only.

**Fix.** An entry names the connection of the admin request that it applies. A broker records when it applied such entries, and sends the term of one from another connection that followed a request's possible timeout. A controller of a later term refuses the request.

**Rejected.** Refusing every request that predates the term would fail all that wait for an election. Standby controllers could keep the times, but a restarted one has only the time of its replay.

**Failed attempt.** The first fix also counted the own connection. A tester saw an election fail 194 of 200 pipelined creations.

**Cost.** Up to 11 bytes per entry. After an election, a request that is over 1 s older than an earlier term's change of another connection fails with the retriable `NOT_CONTROLLER`, even without a conflict. Below cluster version 3, the bug remains.

**Test.** `DelayedAdminRequestTest.rejectsRequestThatWasOvertakenBeforeAnElection` fails without the fix, and `electionFailsAPipelineOnlyAfterAChangeOfAnotherConnection` with the first one.
