# A timed-out request in a paused broker's socket overwrites a later change

**Found by** a tester (a model), on real processes. It is open, and no fix was attempted.

**How it shows.** A broker is paused for 1.2 s, which causes no fencing. A librdkafka `retention.ms=1000` times out there and its client stays connected. Another client sets `-1` through another
broker. The old request is applied last, and the records are deleted. A DeleteGroups at a paused coordinator likewise erased a later commit in 29 of 96 groups.

**Cause.** `ControllerClient.getAgeMs` and `LateCommitFilter.isOvertaken` count a request's age from the socket read, which follows the pause.

**Possible fix.** Add the event loop's last stall to the read delay of the requests that it reads next. That is an upper bound, so two requests from one pause would still have no order.

**Tests.** `DelayedAdminRequestTest.refusesRequestOfAConnectedClientThatWaitedDuringAShortPause` and `OffsetApisTest.dropsDeletionOfAConnectedClientThatWaitedDuringAShortPause` are expected to fail.
Both supply the request's origin themselves, so a fix in the network layer must also reach their harnesses.
