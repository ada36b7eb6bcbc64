# A leader that its followers could not connect to kept its partitions

A tester (a model) dropped the SYN packets from the peers to one broker, as a stateful firewall does, and had that broker elected. No write succeeded, and it was never demoted.

**Cause.** The probes use a long-lived connection, which continued. A failed connection of a follower was reported to nobody.

**Fix.** Replication, repair, compaction and forwarding connect through `MonitoredTransport`. An attempt that fails, or takes 4 s, makes the probes to that peer reconnect, so the peer is
unreachable until a new connection works, and the existing rules demote and restore it. Reporting the failure itself was rejected: nobody connects to a demoted broker, so it would be restored during the fault.

**Tests.** `ImpairmentTest.demotesLeaderThatItsFollowersCannotConnectTo` and `failedConnectionsToAReachablePeerDemoteNobody`.

**Cost.** One timer per connection. The demotion takes about 8 s, since a busy broker can be slow to accept a connection.
