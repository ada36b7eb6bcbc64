# librdkafka reports a delivery without an offset

**Found by** a tester (a model): 6 of about 3,090 deliveries, with a round trip of 80 ms and short pauses of a follower. The records were stored once and in order.

**Cause.** A stalled partition answers a stored batch with `NOT_ENOUGH_REPLICAS_AFTER_APPEND`. If the next batch in flight succeeds, librdkafka acknowledges the first implicitly and does not retry it.

**Not fixed.** The broker would have to fail stored and committed batches until the retry arrives. The README lists it among the clients' issues, which have no test.
