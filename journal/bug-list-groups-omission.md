# ListGroups omitted the groups of a restarted broker

**Found by** a tester, a model.

**How it showed.** A listing succeeded without the groups of a broker that was killed or restarted during it. Six Java admin clients got 6 incomplete results in 41,937 listings during four kills, a graceful restart and a pause.

**Cause.** The client merges one listing per broker. The successors answered before their election, and the client retried the failed broker until it returned. The new process knew of no resignation and the new connection of no first attempt, so it reported success. A broker also reported success while a partition had no leader, or its own replica was not open.

**Fix.** `ListingCoverage` makes a broker answer `NOT_COORDINATOR`, which clients report:

- while it is fenced, or a partition is neither in its listing nor led by another unfenced broker;
- for 12 s after any broker is unfenced, which covers the clients' default reconnect backoff;
- for 2 s after it has stopped coordinating a partition, which covers a request that was in transit or unread.

The same faults then gave no incomplete result, 17,483 complete ones and 23,088 errors.

**Rejected.** A retriable error only delays the omission, because the client keeps the other brokers' listings. Failing one request per connection misses concurrent listings of one client.

**Tests.** `ListingCoverageTest`. `MembershipApisTest.failsARetriedListingAfterTheCoordinatorHasMoved` now retries 60 s after the move, so that only the connection's first attempt can cause its error.

**Cost.** Every listing fails during those periods, also one that would have been complete, and for as long as an offsets partition is offline. A cluster of one broker has no 12 s period.

**Open.** A request that reaches the former coordinator after those periods, on a connection without an earlier attempt, looks like a new listing. `failsAFirstAttemptThatArrivesLongAfterAMove` is expected to fail.

**Open, second.** A tester (a model) dropped the packets between the successor and the controller for 0.7 s and killed the coordinator. The successor's image still showed that broker as the
leader, so listings succeeded without its groups. The lease outlasts such a gap, so a fix needs the controller's confirmation after each request's arrival, and listings would then fail
without a controller. It was not implemented. `failsOnABrokerThatHasMissedTheCoordinatorsFencing` is expected to fail.
