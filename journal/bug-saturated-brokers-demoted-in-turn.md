# Healthy brokers are demoted in turn under a bulk load

Open. A fleet benchmark showed 46 demotions during an unpaced load of 200 GB; a reviewer (a model) listed it as a bug.

**Likely cause.** A leader whose producers fill its replication window measures a delay on all its links, while the link between its followers is idle. That looks like a slow
network. The demotion moves the load, and the delay with it. With a delay of 60 ms that follows the leader, all three brokers of the test are demoted within 30 s.

**Not fixed.** Two changes were considered, and neither was built. Ignoring the replication delay would miss a link with too little bandwidth. Refusing a second demotion soon after
the first would miss a second slow broker. Telling them apart needs each link's throughput in the report, and thresholds that only a fleet can confirm.

**Test.** `ImpairmentTest.delayThatMovesWithTheLeadershipDemotesAtMostOneBroker`, which is expected to fail.
