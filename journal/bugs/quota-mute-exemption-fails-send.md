# The mute exemption timed out a producer that ignores throttle times

**Found by** a tester (a model), with kafka-python and `api_version=(1, 0)`.

**How it showed.** Under a quota of 100 KB/s, 16 synchronous sends of 300 KB passed at once. The 17th timed out in a mute of 45 s.

**Cause.** The [exemption](quota-reorders-in-handover.md) assumed that every request during a mute was sent before the client knew of it.

**Fix.** That is certain only until the throttled response is written. A later request is exempt if the mute is below a quarter of the request timeout, or if it is among the first five and the connection has pipelined Produce requests. The longest send of the tester's case now took 9 s. Ending the exemption with the response was rejected, because requests in transit would wait in the socket again.

**Tests.** `QuotaTest`: `producerThatIgnoresTheThrottleTimeIsCompletedWithinItsRequestTimeout`, `dispatchesRequestsInFlightThatArriveAfterTheThrottledResponse`.

**Cost.** In a mute of over 7.5 s at default timeouts, a request in transit waits in the socket if it is the sixth or later, or if the connection's requests have never overlapped at the broker. By reading, it can then be [overtaken](delayed-batch-is-overtaken.md) in a handover.
