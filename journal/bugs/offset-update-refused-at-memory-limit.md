# An existing offset could not be updated at the memory limit

A tester (a model) filled `group.memory.bytes`. A commit to an existing offset failed if its metadata was longer, or if the request also had a new partition.

**Cause.** A commit was admitted or refused whole, by its total growth.

**Fix.** Only its new partitions are refused. Longer metadata may use a quarter above the limit; without any bound, it could grow to 17 times the limit.

**Test.** `MemoryLimitTest.acceptsUpdatesAtTheLimitBesideANewPartitionAndWithLongerMetadata`.

**Cost.** Groups can use 125% of the setting.
