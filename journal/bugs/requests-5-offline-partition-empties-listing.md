# Sarama listed no groups while one offsets partition was offline

**Found by** a tester (a model). With 9 of 51 partitions offline, Sarama 1.22 returned 0 of 60 groups and no error. Release 0.2.0 gave it 45.

**Cause.** A failed response had no groups, and Sarama ignores the error code.

**Fix.** The response has the confirmed partitions' groups beside the error. Sarama's result still lacks the offline groups, without an error.

**Test.** `ListingCoverageTest.failedResponseHasTheGroupsOfConfirmedPartitions`.

**Cost.** A failed response is larger.
