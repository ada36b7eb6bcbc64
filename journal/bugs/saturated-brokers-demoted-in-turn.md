# Healthy brokers were demoted in turn under a bulk load

A fleet benchmark showed 46 demotions during an unpaced load of 200 GB; a reviewer (a model) listed it as a bug.

**Likely cause.** A leader whose producers fill its replication window measures a delay on all its links, while the link between its followers is idle. That looks like a slow
network. The demotion moves the load, and the delay with it. With a delay of 60 ms that follows the leader, all three brokers of the test were demoted within 30 s.

**Fix.** Reports carry the probes' delay separately. After a demotion for a delay that only replication shows, `LoadDelay` accepts up to twice that delay on other brokers,
until none has had it for 10 s. Ignoring the replication delay was rejected, because it would miss a link with too little bandwidth.

**Tests.** `ImpairmentTest`: `delayThatMovesWithTheLeadershipDemotesAtMostOneBroker`, `replicationDelayOfASecondBrokerCountsIfItIsHigherOrLater` and
`slowProbesDemoteABrokerDespiteADelayThatMovesWithTheLeadership`. The fleet benchmark was not repeated.

**Cost.** A second broker with a similar replication delay and fast probes is not demoted if its fault starts within 10 s of the first demotion.

**Still open.** The first demotion still happens (`delayThatMovesWithTheLeadershipDemotesNoBroker`, expected to fail). A load that also delays the probes has [its own rule](saturated-link-rotates-leadership.md).
Until the leadership has moved, the reports are the same as for a link with too little bandwidth, for which `replicationDelayOfASecondBrokerCountsIfItIsHigherOrLater` requires the demotion.

**Later.** [One demotion rule](../decisions/demotion.md) has replaced the demotion rules and tests of this entry.
