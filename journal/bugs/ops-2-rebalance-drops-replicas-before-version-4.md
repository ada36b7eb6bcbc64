# A rebalance during the upgrade deleted one of three replicas

A tester (a model) kept one controller on 0.3.0, added a disk and ran `cluster rebalance`. Up to 10 of 12 partitions kept two replicas for good, and the status was healthy.

**Cause.** A move between directories is a removal and a later addition, which only a `DirectoryTarget` record links. Below cluster version 4 that record was skipped, but the removal started.

**Fix.** `DirectoryPlanner.relocateReplica`, the only source of such moves, plans none below that version. `DirectoryMoves.recordStart` checks it, so no removal is written without its return.

**Clusters that already lost a replica.** The metadata has no replication factor per topic, so nothing proves that there was a third replica. `cluster status` lists each partition with fewer replicas than another of its topic.
It stays healthy, because an operator can assign that on purpose. A topic whose partitions all lost one looks like a topic with two replicas; the changelog says how to check.

**Tests.** `ReassignmentPlannerTest.rebalanceRelocatesOnlyAtAClusterVersionThatRecordsTheReturn`, `ClusterReportTest.listsAPartitionWithFewerReplicasThanTheOthersOfItsTopic`.

**Cost.** A new disk stays empty until the cluster version has risen.
