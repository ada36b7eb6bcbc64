# OAUTHBEARER

Nimbus JOSE + JWT verifies tokens; it has no dependencies. Kafka's own validator was the alternative, but it is internal, is configured through JAAS, and needs jose4j and Jackson.

The Java client treats `SASL_AUTHENTICATION_FAILED` as fatal, and retries a closed connection. That decided the handling of keys.

| Case | Option that was rejected | Rule |
|---|---|---|
| A token of a new key | Reject it and reload in the background: the first clients after each rotation fail. Nimbus's caching source reloads in the caller, which blocks the SASL worker, and with it every SCRAM login | The login waits, without a thread, for a load that starts after its arrival. Loads are at least 1 s apart |
| The issuer is down | Fail the login, or the broker's start | Keep the keys. An unknown signature closes the connection without a verdict |
| A misspelled `sasl.oauthbearer.*` key | The whole prefix was ignored with a warning | Only Kafka's names are, since a misspelled `sub.claim.name` changes who a user is |

Issuer and audience are required. Without them, any token of a shared identity provider would log in.

A session ends at the token's `exp`. A token that passes only by the clock skew gets the rest of the skew, so that a broker whose clock is ahead does not close each session at once.
