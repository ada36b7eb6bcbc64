# A Java 3 consumer with a backlog never passed 1.5 MB of aborted records

A tester (a model) found it on real processes, with Java 3.4.1 and 3.9.2. It is also why an aborted transaction of 20 MB had delayed its partition for 14 s.

**Cause.** A Fetch skipped 1 MiB of aborted batches and returned nothing for them, so only the fetch session knew that progress. Java 3 removes a partition from its session while it has a result for it, even an empty one.

**Fix.** A result that has passed only aborted or compacted offsets always has one batch, which moves the client's own position.
For aborted batches, and for clients that are known to filter them, that is a control batch: an empty one would [raise librdkafka's fetch size](gap-batches-stop-librdkafka.md).
The limit of 1 MiB now applies to each partition, with 8 MiB per shard. An incremental response omits a partition that waits for its data, so Java 3 keeps it in the session.

**Tests.** `TransactionalPartitionTest.largeAbortedTransactionTakesSeveralRequestsUnlessTheIsolationLevelChanges` and `FetchGapTest.sessionContinuesAfterGapsThatPrecedeASlowDiskRead` had asserted the empty result, and now assert the batch.
`FetchGapTest.clientThatFiltersControlBatchesAdvancesByOne` and `FetchProgressTest.incrementalResponseOmitsAPartitionThatWaitsForItsRead` are new.

**Cost.** A waiting partition's lag metric in the client is as old as its last records. A librdkafka that hides its name and uses `read_uncommitted` gets empty batches, as from Kafka.
