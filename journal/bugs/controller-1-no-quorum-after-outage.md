# After a full outage, two of three controllers never started

A tester (a model) killed all nodes and started all but one controller. No broker served.

**Cause.** With a peer down, the gate waited for a broker's position. Only a registered broker sent one, and registration needs an active controller.

**Fix.** Every heartbeat carries the broker's ID and the versions on its disks. A controller replays its log at recovery into a `LogSummary`, so `BrokerConfirmation` can compare versions before any election. See also [the loss that this hang had hidden](suspected-6-old-controller-disk.md).

**Tests.** `DivergedHistoryTest.startingBrokerReportsItsStoredVersionWhileNoControllerIsActive`, `StartupGateTest.startingBrokersOpenTheGateWithOneOfThemMissing`, `ClusterRestartIT`.

**Cost.** A starting controller decodes its snapshot and log twice. That time was not measured.
