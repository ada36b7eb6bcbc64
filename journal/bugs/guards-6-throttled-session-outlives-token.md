# A throttled session outlived its token

A tester (a model) kept producing above a quota, and deleted a topic a minute after the token's `exp`.

**Cause.** [An earlier fix](quota-mute-expires-session.md) let each mute extend the session until 32 MiB had followed its end. At 2,000 bytes/s that is 4.7 hours.

**Fix.** No mute extends a session past its token. `connections.max.reauth.ms` is the broker's own period, and is still extended, but by at most 30 s, after which a Java client has given the request up.

**Tests.** `SessionExpiryTest`. `SaslTest.mutesDoNotExtendASessionWithoutLimit` has the same load, and now expects about half as many batches.

**Cost.** A client whose renewal waits behind throttled requests is disconnected at `exp`, as on Kafka, and logs in again.
