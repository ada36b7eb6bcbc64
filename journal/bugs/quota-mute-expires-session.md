# A quota's mute expired a SASL session

**Found by** a tester (a model), with real processes.

**How it showed.** A librdkafka producer above its quota was disconnected 37 times with `connections.max.reauth.ms=2000`.

**Cause.** Expiry was checked at dispatch, and a muted connection is not read. Requests that were sent in time, and the renewal behind them, were dispatched after the end of the session.

**Fix.** A mute that starts within the session extends it to 1 s after the mute. That ends once 32 MiB are charged after the original end, which is more than socket buffers hold. Subtracting all muted time was rejected: a client that is always above its quota would never have to renew.

[A later fix](guards-6-throttled-session-outlives-token.md) limits that extension in time, and removes it for tokens.

**Test.** `SaslTest`: `muteDoesNotExpireARequestThatArrivedInTime`, `mutesDoNotExtendASessionWithoutLimit`.

**Cost.** A throttled client that does not renew can transfer 32 MiB more.
