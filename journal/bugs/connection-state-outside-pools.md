# Connections held heap outside the pools

**Found by** a model, by reading, while fixing the other memory bugs.

**How it showed.** Not seen in a run. A fetch session kept its tables' capacity and a rack of up to 64 KB uncharged, and each consumer connection kept its first request. A closed connection stopped counting toward `max.connections` while its batches were held, and timers retained it. The default `max.connections` ignored the heap.

**Cause.** No test compared the retained heap with the pools.

**Fix.** Sessions are charged for both. A closed connection counts until its requests complete, and its timers are cancelled. The default allows one connection per 32 KiB of heap.

**Test.** `RetainedHeapTest` measures the heap after each API, allowed, denied and before login, against the pools plus 16 KiB per connection; also `HeldBatchTest.closedConnectionCountsUntilItsBatchesAreStored`.

**Cost.** A lower default `max.connections` above 16 GiB of memory, or with a small heap.
