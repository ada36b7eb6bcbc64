# Timestamp lookups could hold more Snappy blocks than the heap

**Found by** a model, by reading.

**How it showed.** Not reproduced on a process. With 32 shards, 16 threads could each hold a block of up to 64 MiB, whatever the heap.

**Cause.** The library decompresses a raw Snappy block whole. The heap limited the threads that validate such blocks, but not those that search them.

**Fix.** Both have one thread per 512 MiB of heap.

**Test.** `WorkersTest.heapLimitsTheThreadsThatCanHoldALargeSnappyBlock`.

**Cost.** Fewer parallel lookups on a broker with many cores and a small heap.
