# A drain deleted the quarantine of a forced election

**Found by** a tester, which is a model.

**How it showed.** `broker drain` deleted the quarantined segments that a forced election had left as the last copy.

**Cause.** The release looked only at partitions that still had a replica on the broker.

**Fix.** It looks at every partition. Files of one that has left stay after a forced election, and until its leader is complete and undamaged.

**Test.** `QuarantineTest.filesOfAForcedElectionStayAfterThePartitionLeavesTheBroker`.

**Cost.** A quarantined checkpoint and WAL name no partitions, so they stay after a forced election of any partition in the cluster.
