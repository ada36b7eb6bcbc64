# A quota timed out new producers and dropped requests of closed ones

**Found by** a model, by reading.

**How it showed.** A new connection's first Produce timed out if the quota's deficit exceeded its timeout. The `acks=0` requests of a closed connection were dropped when any clients used half of the request pool.

**Cause.** The [fix for new connections](limits-11-new-connections-bypass-quota.md) made the first request wait for the whole deficit, and compared the whole pool with its limit for closed connections.

**Fix.** After half of its timeout, a first request may pass the deficit. A second bucket limits these requests to the quota's rate, and they are charged to the first bucket too, so short-lived clients gain nothing in the long run. A retriable error was rejected, because it reorders pipelined batches.

Only the bytes of closed connections count toward their half of the pool, and a connection that is admitted keeps all its requests.

**Test.** `QuotaTest`: `newProducerConnectionIsCompletedWithinItsRequestTimeout`, `overdueRequestsOfNewConnectionsShareTheRate`, `closedConnectionKeepsItsRequestsWhileOthersUseTheRequestMemory`, `closedConnectionsRetainHalfOfTheRequestMemory`.

**Cost.** Two limits remain. New connections that together send more than the rate still time out, because they must wait or exceed the quota. A producer with `acks=0` waits for nothing, so if it keeps sending more than its quota on new connections, a broker with finite memory must drop requests or exceed the quota.
