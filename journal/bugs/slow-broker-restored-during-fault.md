# A broker with a saturated link was restored during the fault

A benchmark with one link at 40 Mbit/s showed it ([Slow brokers](../decisions/slow-brokers.md#separate-machines)); a reviewer (a model) listed it as a bug.

**Cause.** The saturated link also made the peers unreachable. That cause replaced `slow_network`, and with it the healthy period of 20 s by one of 3 s. An idle link looks healthy.

**Fix.** A demotion that began for slowness keeps its period, and a change of the cause no longer counts as a relapse.

**Test.** `ImpairmentTest.slowBrokerThatAlsoLosesItsPeersKeepsTheLongerHealthyPeriod`. The benchmark was not rerun.

**Cost.** Such a broker returns 17 s later. One whose link stays slow is still tried again after each healthy period.
