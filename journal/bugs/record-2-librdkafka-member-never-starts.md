# A short pause of the coordinator stopped a librdkafka member for good

**Found by** a tester (a model). After a pause of 2.5 s or a disk stall of 5 s, a member kept its partitions and never read them.

**Cause.** librdkafka does not repeat an assignment's OffsetFetch after `NOT_COORDINATOR`, and Runflat moves a coordinator after 1.5 s.

**Fix.** From version 7, a retriable error of the group comes with `UNSTABLE_OFFSET_COMMIT` for each requested partition. librdkafka then both looks up
the coordinator and repeats the request. [The decision](../decisions/coordinator-errors.md) has the other options and calls.

**Tests.** `MembershipApisTest.offsetFetchOnAFormerCoordinatorHasThePartitionErrorThatLibrdkafkaRetries`.

**Cost.** A failed response lists the requested partitions.
