# A SASL re-authentication reordered batches in a handover

A reviewer (a model) found it among the protocol limits, although a broker sees the exchange.

**Cause.** A client holds a request while it authenticates again. The former leader's flush saw an empty socket, so the new leader stored the client's later batch first.

**Fix.** From the handshake until 100 ms after its success, the connection counts as having input for the partitions that it has written to, as during a quota's mute.

**Test.** `SaslTest.flushWaitsForTheBatchThatAReauthenticationDelays`. No real client was run.

**Cost.** A handover of those partitions waits for the exchange, at most for the authentication timeout.
