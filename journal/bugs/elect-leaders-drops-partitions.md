# ElectLeaders ignored partitions of a repeated topic

A tester (a model) asked librdkafka for preferred elections of `a-0`, `b-0` and `a-1`. The call reported no error, and `a-0` kept its leader.

**Cause.** librdkafka sends a topic again if its partitions are not adjacent, and `ReplicaAdminApis` kept only the last entry per name. ListPartitionReassignments did the same.

**Fix.** Both merge the entries. No cost. The test is `AdminTest.electsAllPartitionsOfATopicThatTheRequestRepeats`.
