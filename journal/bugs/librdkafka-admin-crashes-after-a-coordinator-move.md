# librdkafka's admin client crashed after a coordinator's move

**Found by** a model, in librdkafka's source, and then shown with confluent-kafka 2.14: after a pause of 4 s, `list_consumer_group_offsets` ended its process
with a segmentation fault.

**Cause.** At `NOT_COORDINATOR`, librdkafka's OffsetFetch handler asks its consumer group for a lookup, and an admin client has none.

**Fix.** Only a librdkafka connection that has joined a group gets that error. A request for all offsets gets `COORDINATOR_LOAD_IN_PROGRESS`. One that names
partitions may be a consumer's with a manual assignment, so the broker closes the connection.

**Test.** `MembershipApisTest.librdkafkaAdminClientNeverGetsNotCoordinatorForAnOffsetFetch`.

**Cost.** The close fails that connection's other requests. By reading, a consumer that changes its manual assignment incrementally at that moment does not repeat its request.

**Not covered.** The admin client caches its coordinator, and no error removes that entry. Its calls keep failing until the entry expires, or the coordinator returns.
After the close, it reconnected at once in one run, and its calls timed out for the remaining 30 s in another.
