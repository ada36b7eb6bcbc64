# Waiting batches exhausted the heap

**Found by** a tester (a model), with real processes.

**How it showed.** 48 default kcat producers on one partition ended a 2 GiB broker with `OutOfMemoryError`, while the `requests` pool reported its limit.

**Cause.** A batch that waited for its append was copied to the heap, and its frame and the charge were then released. Only the limit of 32 MiB per connection applied.

**Fix.** The append's callback makes the copy. For clients it is direct memory in the `requests` pool (`HeldBatchMemory`). A forwarded batch stays charged until its result. Connections with held batches stop being read at half of the pool, so that others keep pipelining. At twice the pool no large request is admitted, and reads shrink to 64 KiB while the pool is exhausted. Refusing batches instead would reorder those without a producer ID; keeping the frame would pin a whole read buffer for a small batch.

**Test.** `HeldBatchTest`, `BatchCopyTest`.

**Cost.** While held batches exhaust the pool, other producers of the broker have one request in flight; at twice the pool their requests above 64 KiB wait.
