# A deposed controller stopped a starting broker

A simulator run with transactions found it. For 5 s, a starting broker reached only a former leader in a minority
partition. That leader lacked the broker's stored version and reported lost entries, so the broker exited. The 5 s were
a guess of how long a deposed leader stays unaware.

| Option | Result |
|---|---|
| A longer delay | Another guess |
| Reject only while the leader could grant a lease | Depends on `broker.session.timeout.ms` being below that delay |
| Reject only if the quorum has confirmed the term after the broker first reported those versions | Chosen. No successor existed then, so the entries are really lost |

Until that confirmation, the leader responds to that broker as a standby. This also covers a former leader that has the
broker's version but has not learned of its commit. The delay remains for controllers of 0.3.0.
`DivergedHistoryTest.startingBrokerWaitsWhileItReachesOnlyADeposedController` failed before the change.
