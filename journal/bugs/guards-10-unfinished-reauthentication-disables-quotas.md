# An unfinished re-authentication disabled quotas

A tester (a model) sent a second SaslHandshake and no SaslAuthenticate, and wrote at up to 196 times the quota.

**Cause.** A connection in an exchange is not muted, so that a login is never delayed. The decoder admitted every API meanwhile, because the connection was already authenticated.

**Fix.** Any API that needs authentication closes a connection that is in an exchange, as on Kafka. The session's end is [a separate fix](guards-6-throttled-session-outlives-token.md).

**Test.** `SaslTest.requestDuringAnUnfinishedReauthenticationClosesTheConnection`.
