# DescribeProducers exhausted the heap

A tester (a model) sent DescribeProducers for 100,000 rows on 600 connections. Other producers waited for seconds, and the broker exited with `OutOfMemoryError`.

**Cause.** All partitions' lists were built at once, outside the fair queues, and charged only when a worker took the response.

**Fix.** `DescribeProducersOperation` visits its partitions in slices of the shards' background queue, and charges each list in the task that builds it.
When the pool is full, the remaining partitions get `THROTTLING_QUOTA_EXCEEDED`. A closed connection ends the work.

**Test.** `ListingMemoryTest.describeProducersChargesEachPartition`. In the tester's case, the other producer waited at most 0.1 s.

**Cost.** The shards are visited in turn, with a quarter of their time. One partition's list is still built in one task.
