# A closed producer's reservation timed out the sends of others

**Found by** a tester (a model), with real processes.

**How it showed.** Under a quota of 5,000 bytes/s, four kcat processes each sent 700 KB with `acks=0` and exited. A Java producer's small send then reached its delivery timeout of 120 s.

**Cause.** The [reservation](bug-quota-starves-closed-producer.md) charges all input of a closed connection at once. Open connections were muted for that whole deficit.

**Fix.** A throttle time excludes the reserved bytes that still wait. After each request, a closed connection is muted for at least that throttle time less one second, so it shares the rate with open ones.

**Failed attempt.** With the exclusion alone, the reservation took the whole rate. The Java producer's latency grew by 3 s per send, to 31 s.

**Tests.** `QuotaTest`: `waitingRequestsOfAClosedConnectionDoNotThrottleAnOpenConnection`, `closedAndOpenConnectionsShareTheRate`.

**Cost.** By reading, the traffic of open connections can delay a closed connection's later requests behind those of a newer connection.

**Still open.** A connection's first request follows no mute, so many short-lived producers can take the whole rate. `throttleTimeDoesNotGrowWhileFirstRequestsUseTheRate` shows this for `acks=0` and is expected to fail. By reading, first requests that pass after half of their timeout have the same effect.
