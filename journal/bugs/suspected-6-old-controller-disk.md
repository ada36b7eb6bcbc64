# One old controller disk and one lagging broker erased committed decisions

A tester (a model) restored one controller from a snapshot while the former leader was down. The quorum elected a leader without the last entries, and no broker started again.

**Cause.** The gate accepted any single broker's position, and starting brokers, which knew better, reported nothing.

**Fix.** The gate needs reports from half of the registered brokers or from all unfenced ones, and stays closed while one is ahead of every answering controller. Requiring all brokers was rejected: the loss of a rack takes a controller and a third of the brokers. A broker that returns ahead of a running quorum is refused and keeps its data, and a controller that returns ahead [is not overwritten](operator-10-remount-controllers-in-turn.md).

**Tests.** `StartupGateTest.oneLaggingBrokerAndBrokersWithoutThisHistoryAreNotEnough` and `startingBrokerThatIsAheadKeepsTheGateClosedUntilTheNewerLogResponds`; `ClusterRestartIT`, second round. The tester's script required the brokers to start or exit before the third controller returned. They now wait, so `ClusterRestartIT` replaces it: it requires the wait, its log message, and every record afterwards.

**Cost.** With one controller down and more than half of the brokers down too, a restarted controller waits. A decision is still lost if all brokers that applied it are among a missing minority; nothing distinguishes that from two intact disks.
