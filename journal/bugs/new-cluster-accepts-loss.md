# A new cluster would accept a loss of metadata at its first failover

**Found by** a tester, which is a model, by reading the code. A controller test confirmed that the cluster forms; the failover was not run.

**Cause.** With `accepted.metadata.loss.version` left in the configuration, the first leader formed the cluster and ignored it. The next one would accept the loss, which stops every broker and suspends retention.

**Fix.** A controller with that setting exits before it joins a quorum whose logs are all empty, and names the setting.

**Failed attempt.** Only the elected leader exited. Under a supervisor, the elections left Raft entries of rising terms and no formation ID, which then overwrote
the backup that the operator restored on the other two. Another tester (a model) showed that on real processes.

**Test.** `QuorumStartupTest.acceptedLossPreventsAnElectionInAnEmptyQuorum` replaces the first attempt's test, and also requires that no segment exists.

**Cost.** None.
