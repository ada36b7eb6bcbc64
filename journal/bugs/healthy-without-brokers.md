# `cluster status` said HEALTHY while no broker ran

**Found by** a tester (a model), who killed all nodes and started only the controllers. A waiting `cluster status` and `broker check-restart` both exited with 0.

**Cause.** A new active controller grants every unfenced broker a fresh session, and the commands read only the fenced flag.

**Fix.** Both commands count a broker as fenced until the active controller has received its heartbeat. The session's applied version already shows that, so no protocol changed.

**Test.** `ClusterReportTest.brokerWithoutAHeartbeatInThisTermIsNotServing`.

**Cost.** Just after a controller election, the commands wait up to 2 s for the heartbeats.
