# One small batch ended all brokers of a compacted topic

A tester (a model) sent 64 KB of gzip that expand to 60 MiB, and brokers with 128 MiB of heap exited at each pass.

**Cause.** `BatchFilter` decompressed a whole batch into the heap. A pass also kept its input and output there.

**Fix.** `BatchFilter` reads records as a stream, and digests long keys while it reads them. The input and output of a pass are off the heap.

**Tests.** `BatchFilterTest.heapDoesNotDependOnTheSizeOfKeysAndValues` and `longKeysAreEqualOnlyIfAllTheirBytesAre`.

**Cost.** A batch that loses only some records is decompressed once more. The Snappy library still expands a raw block on the heap, to at most 22 times its size.
