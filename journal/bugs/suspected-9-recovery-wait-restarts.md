# Each broker restart restarted the recovery timeout

**Found by** a tester, which is a model.

**How it showed.** With one broker down and another restarting every 8 s, the first leader came after 38 to 45 s instead of 10 s.

**Cause.** The election reset its time whenever it lacked enough intact answers, and kept it only in the active controller's memory.

**Fix.** The time runs from the first moment with enough intact answers. Each answer says for how long its broker has been answering, which carries the time across a controller change.

**Test.** `RecoveryElectionTest.brokerRestartDoesNotRestartConfiguredTimeout` and `controllerChangeDoesNotRestartConfiguredTimeout`. `RecoveryWaitIT.configuredTimeoutExpiresAlthoughARespondingBrokerKeepsRestarting` runs on real processes. They set `recovery.election.wait.ms`, and replace a script that assumed it by default.

**Cost.** None. The time still restarts if the controller changes and an answering broker restarts too.
