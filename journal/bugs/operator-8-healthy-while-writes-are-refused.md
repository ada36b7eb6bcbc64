# The status was healthy while no partition could commit

A tester (a model) cut all links between the brokers, and in another run stalled two of three disks. No write was acknowledged, but `cluster status` exited with 0 or 3,
`check-restart` passed, and the metrics counted no partition below `min.insync.replicas`.

**Cause.** All three read only the metadata, and an ISR never shrinks below its minimum.

**Fix.** The active controller derives the stalled partitions in `CommitStalls`, and all three use that. Leaders report the partitions that have waited 2 s for a commit,
whatever the cause. An idle partition has no such wait, so the controller also discounts ISR members with a broken link to the leader, or with a degraded disk whose
WAL sequence number stands still. Asking each broker from the command was rejected, since the metric needs the same answer.

**Tests.** `CommitStallsTest`, `StalledPartitionTest`, `MonitoringIT.statusAndMetricsReportAPartitionWithTwoStalledDisks`, `ClusterReportTest.partitionThatCannotCommitMakesTheClusterUnavailableAndNoRestartSafe`.

**Cost.** Each shard scans its replicas once per second, and the controller scans the partitions for each status and scrape. A heartbeat grows by up to 500 partition IDs.
A disk that stalls without any I/O is not noticed before the next write.
