# A peer's short pauses hid a slow broker

A tester, a model, found this regression of the [weighting by round trips](../decisions/demotion.md#the-slowest-brokers-instead-of-the-first). One of three brokers paused for 500 ms every 4 s.
Another, with round trips of 50 ms, then kept its leaderships for over 23 s, against 6 to 7 s on 0.4.0.

**Cause.** A pause is both the late time and the round trip, so it counted quadratically in the only link that serves as the reference.

**Fix.** A broker is also an outlier, and a receiver also much faster, if the late time alone says so.

**Test.** `LinkDelaysTest.pausesOfAPeerDoNotHideASlowBroker`.
