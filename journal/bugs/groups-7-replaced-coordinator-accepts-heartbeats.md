# A replaced coordinator accepted heartbeats

A tester (a model) cut a coordinator off from the other nodes, but not from its clients. Its member kept a partition that the new coordinator gave to another.

**Cause.** Only OffsetFetch confirmed the leadership. The other requests relied on the broker's isolation, which a broker that leads any partition alone never enters.

**Fix.** `ConfirmedResponses` runs each request at once, which keeps their order, and releases an answer from memory only after `Partition.confirmLeadershipAfter` its arrival. That covers refusals too, since
`FENCED_INSTANCE_ID` from a replaced coordinator is fatal to a client. A heartbeat succeeds during loading, so that answer now needs a confirmed leadership or a lease.

**Tests.** `ReplacedCoordinatorTest`.

**Cost.** A heartbeat takes one round trip to the followers, or up to one controller heartbeat of 200 ms while a follower is silent. Without the controllers and one follower, it fails retriably, as commits do.

## It returned

A tester (a model) saw two owners again in 6 of 10 runs of release 0.4.0.

**Cause.** The heartbeats failed, as intended, but the replaced coordinator still named itself in FindCoordinator. The Java client sends that to an idle
connection, and gives up no partition at its session timeout. In the one of four traced runs that failed, the former coordinator never expired the member,
so it kept getting its heartbeats. The fix had passed by the client's choice of a broker, and `ReplacedCoordinatorTest` checks only the heartbeat's error.

**Fix.** Without a lease, a broker names itself only if its leadership is confirmed, and otherwise closes the connection. A heartbeat also no longer
succeeds on a broker that only expects the leadership: it waits for up to 1 s, and then fails retriably.

**Tests.** `MembershipApisTest.replacedCoordinatorClosesTheConnectionInsteadOfNamingItself` and `avoidsLoadingErrorWhereClientsDoNotExpectIt`.

A broker in a [minority](../decisions/network-minority.md) names no other replaced coordinator either.
