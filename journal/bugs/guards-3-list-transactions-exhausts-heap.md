# ListTransactions exhausted the heap

A tester (a model) created 30,000 transactional IDs, and sent ListTransactions on 1,500 connections as a user without ACLs. The broker exited with `OutOfMemoryError`.

**Cause.** Each request copied all IDs with their participants, and kept the copy until a worker was free. Only the IDs that passed the filters were charged, and only then.

**Fix.** `ListTransactionsOperation` holds one partition's IDs at a time, without participants, and charges them before the copy. It keeps the charge only for the IDs in its response.
The first 512 items of DescribeLogDirs and of requests for several groups were free too. Now only 8 KiB of a result are, and small results may exceed the pool by half.
An admin request of a closed connection no longer starts, and no response is encoded for one.

**Tests.** `ListingMemoryTest`. In the tester's case, all 1,500 requests get a response.

**Cost.** One more step on a worker per partition of the offsets topic. At 150% of `other_heap`, an OffsetFetch of over 32 partitions now fails retriably.
