# A replay of large batches read each of them 25 to 78 times

A tester (a model) found it on real processes: 6,735 MiB of disk reads delivered 195 MiB of 300 partitions with batches of 1 MB.

**Cause.** Each Fetch started a read for every cold partition, but returned at most 8 MiB. The cache evicted the other windows unread.
Besides, a read that ended inside a large batch read that part again, and an evicted window took the file position of the next read with it.

**Fix.** A Fetch starts only the reads that its response can take, a read starts only if its window fits, and read-ahead stops while it is wasted. See [cold reads](../decisions/cold-reads.md).

**Tests.** `FetchProgressTest.replayOfManyPartitionsLoadsEachBatchOnce` and `ColdReadTest.replayReadsLittleMoreThanItDelivers`.

**Cost.** One connection has about 8 MiB of reads in progress per shard and source.
