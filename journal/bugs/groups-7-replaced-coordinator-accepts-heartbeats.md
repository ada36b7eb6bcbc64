# A replaced coordinator accepted heartbeats

A tester (a model) cut a coordinator off from the other nodes, but not from its clients. Its member kept a partition that the new coordinator gave to another.

**Cause.** Only OffsetFetch confirmed the leadership. The other requests relied on the broker's isolation, which a broker that leads any partition alone never enters.

**Fix.** `ConfirmedResponses` runs each request at once, which keeps their order, and releases an answer from memory only after `Partition.confirmLeadershipAfter` its arrival. That covers refusals too, since
`FENCED_INSTANCE_ID` from a replaced coordinator is fatal to a client. A heartbeat succeeds during loading, so that answer now needs a confirmed leadership or a lease.

**Tests.** `ReplacedCoordinatorTest`.

**Cost.** A heartbeat takes one round trip to the followers, or up to one controller heartbeat of 200 ms while a follower is silent. Without the controllers and one follower, it fails retriably, as commits do.
