# One unreplicated partition kept a cut-off broker's clients on it

A tester (a model) cut a broker off from all nodes, but not from its clients. librdkafka clients of a replicated topic made no progress for 150 s, and `/ready` returned 200.

**Cause.** Isolation was one decision for the whole broker, and a partition that it led alone exempted it. It kept naming itself as the leader of the others.

**Fix.** A broker in a [minority](../decisions/network-minority.md) decides per partition. It serves those that it can commit, and sends the clients of the others elsewhere. It names no coordinator that it is cut off from.

**Tests.** `ImpairmentTest.brokerThatLeadsAnUnreplicatedPartitionIsCutOffFromTheOthersOnly`, `LeadershipConfirmationTest.leaderInAMinorityServesOnlyIfItsIsrIsReachable`,
`IsolatedBrokerTest.namesNoLeaderOfACutOffPartitionAndClosesTheConnection` and `MembershipApisTest.brokerInAMinorityNamesNoCoordinatorOutsideIt`.
In one run of the reproduction, the longest gap was 1.9 s for the producer and 2.0 s for the consumer.

**Cost.** See the decision.
