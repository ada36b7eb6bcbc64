# Refusals retained their requests

**Found by** a tester (a model), with real processes.

**How it showed.** 16 idle connections, each with 1,024 refused requests and a client ID of 32,000 bytes, ended a 2 GiB broker.

**Cause.** `RejectionHistory` and `UnresolvedRejections` kept the whole `ProduceOperation` to read its response time.

**Fix.** They keep a `RequestTiming`, which has two times and a flag. The entries themselves, up to 1,024 per shard and connection, are charged to the new pool `refusals` and expire after 60 s.

**Test.** `RetainedHeapTest.rejectionsRetainNoRequestHeader` and `rejectionsAreChargedAndCloseConnectionsAtTheirLimit`.

**Cost.** While that pool is exhausted, a connection that needs more than 16 entries is closed.
