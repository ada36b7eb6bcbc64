# Brokers never followed a controller that their configuration omitted

A tester (a model) listed only the active one of three controllers in the brokers' `controller.quorum.voters`. The cluster was healthy until the next controller change, and then all brokers were fenced.

**Cause.** `ControllerLocator` used the announced addresses only for the configured IDs.

**Fix.** It connects to every member that a controller announces. Operator commands share that class, so `cluster status` now waits for and reports those members too.

**Tests.** `ControllerAddressTest.followsControllersThatTheConfigurationOmits`. The tester's scenario passes on real processes (1 run).

**Cost.** None known. A starting broker still needs one listed controller that is up.
