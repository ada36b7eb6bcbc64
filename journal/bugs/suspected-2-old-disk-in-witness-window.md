# One old disk lost records although an intact copy returned

**Found by** a tester, which is a model.

**How it showed.** A broker restarted on a snapshot that no witness could expose, and the broker with the other copies started late. A leader without them was elected after 10 s.

**Cause.** The timed recovery election, which [the model](../decisions/model-checking.md) had shown to be unsafe with such a rollback.

**Fix.** The election [waits](suspected-1-corrupt-last-wal-frame.md). `cluster status`, the controller's log and `RunflatBrokerAwaited` name the broker and the command that ends the wait.

**Test.** `RecoveryElectionTest`, from `waitsWithoutTimeoutForReplicaThatMayHoldTheOnlyOtherCopy` to `waitsForSupersededReplicaThatWasReadmitted`; `IsrProposalTest.confirmsCopiesWithoutFormerMemberOnceTheIsrHasSyncedThem`. Half of the simulator's runs use the default and allow such rollbacks. Every broker returns there, so its checkers excuse no wait.

**Cost.** That of the wait. `TailJoinIT` needs an election without the complete broker, and now configures the timeout.
