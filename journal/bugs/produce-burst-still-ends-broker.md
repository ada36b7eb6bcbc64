# A burst of Produce requests to a slow disk ended the broker

A tester (a model) let thousands of connections send 270 KB each to a broker with 1 GiB whose disk stalled or wrote 30 MB/s. It exited with `OutOfDirectMemoryError`.

**Cause.** A request returned its [reservation](../decisions/connection-memory.md) when its batches reached their partitions, which held copies until the disk had room.
The limit for those copies stopped only large requests from entering the reserve's queue, and all of them had entered it earlier.

**Fix.** While held batches take twice the pool, a connection with held batches keeps its reservation.

**Test.** `ConnectionMemoryTest.batchesThatWaitForAnAppendStayWithinAMultipleOfThePool`.

**Cost.** Once held batches have also filled the reserve for small requests, requests of 2 to 64 KiB wait for appends.
