# Brokers used the wrong certificate for a controller that had moved

A tester (a model) moved a controller by the documented procedure, with brokers that have one certificate for the controllers and another for their peers. When that controller became active, all brokers were fenced and all partitions went offline.

**Cause.** `NodeSecurity` chose the controller listener's TLS context only for the addresses in `controller.quorum.voters` at start-up. A learned address got the inter-broker context.

**Fix.** The context depends on the service that the connection names, not on its address.

**Tests.** `NodeSecurityTest.selectsTlsContextByServiceAtAnyAddress`. The tester's scenario passes on real processes (1 run).

**Cost.** None known.
