# A delayed DeleteRecords took effect after its client had left

A model found this by reading, as a twin of [the delayed admin requests](controller-2-delayed-admin-request.md).

**Cause.** The request names its topic, and offset -1 means the high watermark at its execution. A broker still dispatched it after the connection had closed.
After a pause of that broker, it could delete later records, or those of a recreated topic.

**Fix.** Each attempt checks that the client is connected and that the request's timeout has not passed since the broker read it. The first attempt waits for one
task of the connection's loop, so that a close which arrived with the request is seen.

**Tests.** `OffsetQueryTest.delayedDeletionHasNoEffectAfterItsClientClosesOrItsTimeout`.

**Left.** The protocol carries no send time. A request that the network delays, and whose close arrives later still, looks new.

**Cost.** A client must keep its connection until the response.
