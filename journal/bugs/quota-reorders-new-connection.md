# A handover reordered the first batches of a connection that waited for its quota

A tester (a model) started twelve Java producers without idempotence that shared a quota of 50 KB/s, during handovers. 7 of 12 partitions were reordered in each of two runs.

**Cause.** A connection's first Produce request waits for the quota's deficit, and the broker did not read the socket meanwhile. It forwards no batch of a connection that was
unread for over 1 s, so the client retried all of them in reverse order.

**Fix.** The broker reads up to 1 MiB ahead during that wait, so it would see a close.

**Tests.** `QuotaTest.readsALimitedInputWhileTheFirstRequestWaitsForTheDeficit`.

**Cost.** A waiting connection can hold 1 MiB more of `queued.max.request.bytes`.

**Open.** One inversion remained in 2 of 5 runs, and was not traced. A waiting batch can still be [overtaken](delayed-batch-is-overtaken.md), and a connection with over 1 MiB
in flight is still not read.
