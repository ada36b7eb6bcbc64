# A handover reordered a throttled producer without idempotence

A tester (a model) found it with the Java producer. At a quota of 50 KB/s, four handovers caused 8 inversions in 1,000 records. Without a quota there were none.

**Cause.** A quota's mute left the requests in flight unread at the former leader. The first refusal sent the client to the new leader, where its next
batches overtook them. After a mute of over 1 s they were not forwarded at all.

**Fix.** A connection whose throttled request had a forwardable batch may dispatch 15 more requests during the mute (`MuteExemption`). They are charged, and
the client sends nothing more until the longer throttle time has passed. So no request waits in the socket. The same run then had no inversion.

**Tests.** `QuotaTest.dispatchesPipelinedForwardableBatchesDuringAMute`.

**Cost.** Such a connection's burst above its quota is up to 16 requests instead of one. Its long-term rate is unchanged.
