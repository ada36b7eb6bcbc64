# A rolling restart at peak load stopped all writes without idempotence

**Found by** a tester (a model). Of 15,000 records/s, 55 to 1,358 remained after two graceful restarts, with `produce_heap` full on every broker.

**Cause.** Held batches filled that pool. They waited for another broker's flush, which waited for requests that needed the same pool there.

**Fix.** A flush needs no memory. Once a broker's own flush has waited for 400 ms, it answers flushes without its connections that wait for a limit.
That is safe because it rejects a batch that arrived before a flush and is dispatched after it. Such input rarely has a batch of a moved partition.
The run then ended at 11,645 records/s on four cores, and the longest wait of a partition was 6 s.

**Rejected.** A reserve for awaited requests: one request mixes batches to forward with batches to hold, so the reserve fills too.

**Tests.** `InputBarrierTest.skipsABlockedProducerWhileAFlushOfThisBrokerIsStalled`, `HandoverBarrierTest.flushThatWaitsLongIsReportedToTheInput` and `inputThatAFlushHasSkippedIsRejected`.

**Cost.** While memory is full, a former leader can reject batches that it would have forwarded.
