# A saturated quota delayed a closed producer's record behind newer ones

**Found by** a tester (a model), with real processes.

**How it showed.** A record that kcat sent with `acks=0` was stored only when the load of other producers ended, after a value of the same key that was sent 40 s later.

**Cause.** Since the [fix for new connections](limits-11-new-connections-bypass-quota.md), a closed connection waited for a balance of zero, which open connections prevented.

**Fix.** A first request with `acks=0`, and all input of a closed connection, are charged at once (`ProduceReservation`). Each request runs when the bytes before it are repaid, and discarded ones are refunded. The tester's case now stores both values in order. A first request that awaits a response reserves nothing, because requests that later time out would extend the mutes of others.

**Tests.** `QuotaTest`: `requestsOfAClosedConnectionPrecedeThoseOfALaterConnection`, `discardedRequestsAreNotCharged`.

**Cost.** As in 0.2.0, the input of closed connections extended the mutes of open ones with the same quota, until a [later fix](quota-reservation-starves-open-producers.md).
