# A timed-out alteration waited in a broker and overwrote a later one

**Found by** a tester (a model).

**How it showed.** The controller was paused for 8 s. A librdkafka client's `retention.ms=1000` timed out after 3 s, and the client stayed connected. Another client set
`retention.ms=-1` through another broker and succeeded. The old request was applied last, and the topic's records were deleted.

**Cause.** An open connection counted as proof that the client waits, so the broker repeated a refused request with its current metadata version. librdkafka stays
connected after its timeout, and the broker does not know that timeout: AlterConfigs, ACLs, quotas and SCRAM have no such field, and the field of the other requests is a separate option.

**Fix.** A forwarded request carries its age, which includes the time in an unread socket. The controller keeps, per resource, the start time of the newest request that changed it.
A request that started over 1 s before that fails with `NOT_CONTROLLER` and is not repeated. The rule is in `serveAwaitedRequest`, so it covers every admin request.

The times end with the term. A change is acknowledged only after the older request's broker was fenced or has applied it, and a broker that applies metadata also sends its requests.

**Rejected.** Freezing the request's version at its read fails every request that waits through an election or a fencing, and librdkafka does not retry. If the older request arrives first, it also fails the newer one.

**Tests.** `DelayedAdminRequestTest.newerOfTwoRequestsThatWaitedForAPausedControllerStaysInEffect` and `rejectsRequestOfAConnectedClientThatANewerRequestHasOvertaken`, and a mutation.

**Cost.** The request has a new optional field, which release 0.2.0 ignores. A request whose client still waits also fails if a newer one overtakes it by 1 s; the Java client retries.
The time in a paused controller's socket is not in the age, so a request from there can count as newer than it is and fail a later one.

**Timeouts below 1 s.** Requests that start within 1 s count as concurrent, which is wrong for a client with a shorter timeout that stays connected. For settings, `SettingWrites` needs no timeout:
an alteration whose settings certainly newer requests have assigned is validated and succeeds without a write. "Certainly" needs a bound that no transit time raises, so `Pong` carries the controller's clock.
With a timeout of 0.4 s and a pause of 0.6 s, the newer value stayed in 8 of 8 runs on real processes. The tests are `DelayedAdminRequestTest.olderAlteration*` and `appliesOlderAlteration*`.

**Failed attempt.** A limit of 100 ms protected settings, groups and records in those runs. But it failed 18 of 312 alterations of two waiting clients in eight pauses, and librdkafka does not retry them.

**Left.** Other requests, and alterations that overlap only in part, keep the limit of 1 s. `rejectsRequestOfAConnectedClientWithATimeoutBelowASecond` now shows that with a reassignment.
A DeleteGroups with a timeout of 0.4 s erased a later commit in 27 of 48 groups.
