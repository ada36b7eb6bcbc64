# The choice of a leader ignores which replicas reach each other

 Found by a tester (a model); the second trigger by a model's reading of the code.

**How it showed.** Six brokers were split into {1, 2, 3} and {4, 5, 6}. A partition on [4, 2, 3] kept leader 4 and committed nothing. Likewise, with the link 1-3 down and broker 2's disk stalled, broker 1 keeps leading, although only broker 2 reaches both healthy disks.

**Cause.** `LeadershipPolicy` compares only the conditions of single replicas, and at most a third of the brokers are demoted.

**Fix.** The failed links are the first criterion of `LeadershipPolicy`, and of the return to the preferred leader; see [the decision](../decisions/demotion.md#failed-links).

**Tests.** `ImpairmentTest.leadershipMovesToTheConnectedReplicasInASplitIntoHalves` and `degradedBrokerLeadsIfOnlyItReachesBothHealthyDisks` .
