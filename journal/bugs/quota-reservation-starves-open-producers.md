# A closed producer's reservation timed out the sends of others

**Found by** a tester (a model), with real processes.

**How it showed.** Under a quota of 5,000 bytes/s, four kcat processes each sent 700 KB with `acks=0` and exited. A Java producer's small send then reached its delivery timeout of 120 s.

**Cause.** The [reservation](quota-starves-closed-producer.md) charges all input of a closed connection at once. Open connections were muted for that whole deficit.

**Fix.** `QuotaBucket` guarantees half of the rate to the requests that a mute paces, whatever deficit the queued ones have caused. What passes the deficit in this way
is also charged to the bucket of overdue first requests, so both together stay within the rate.

| Failed attempt | Result |
|---|---|
| Exclude the reserved bytes from throttle times | The reservation took the whole rate. The Java producer's latency grew by 3 s per send, to 31 s |
| Also mute a closed connection after each request as long as an open one | A first request follows no mute, so many short-lived producers still took the whole rate |

**Tests.** `QuotaTest`: `waitingRequestsOfAClosedConnectionDoNotThrottleAnOpenConnection`, `closedAndOpenConnectionsShareTheRate`,
`throttleTimeDoesNotGrowWhileFirstRequestsUseTheRate`, `overdueRequestsAndAnEstablishedConnectionShareTheRate`.

**Cost.** Reservations keep their due times, so the total can be 1.5 times the rate until they are stored. New connections then wait for that excess, up to half of their
timeout, and after that for a recent request of an open connection.
