# Dynamic retention, connection limits and log levels

## Default retention

Kafka lets each broker resolve a topic's retention from its own defaults. Here a topic's record holds the resolved value, and
replicas, tiering and `ExpiryConfirmation` read only that. So the controller rewrites the topics in the entry that changes the default,
and no reader changed. A value for one broker is rejected.

| Option | Problem |
|---|---|
| Treat it as one more broker's default, of which the highest applies | It could never lower a retention, which is the usual reason to change it: a filling disk |
| Resolve it at each read, above the files | Its removal, or a legacy AlterConfigs that omits it, drops every topic from 30 days to the files' 3 at once |
| Store it in each topic as the default of its creation (chosen) | After a removal the topics keep it, and show it as their own setting |

The first draft overwrote every topic. But a topic that was created under 7 days, on brokers that now say 3, shows 7 days as its own setting. An operator
who raises the default from 3 days to 5 would have cut it. So a topic follows a lower value only if it had at most the previous default.

## Connection limits

A stored limit survives restarts, and only a Kafka connection can remove it. So the two general limits are at least 2, which an admin client needs,
although Kafka allows 0. As in Kafka, a separate inter-broker listener is exempt from a lowered `max.connections`.

## Log levels

Only loggers below `io.runflat` are listed, and `root` is their parent. With the real root, `root=DEBUG` would not reach them, since they have a level of
their own, and would enable the debug output of the S3 signer and of TLS, which this project does not keep free of credentials.

## Variables

Kafka's `ConfigTransformer` leaves an unresolved variable in the value, so a missing file of secrets would make `${dir:...}` the password. Only its pattern and the three
providers are used. An empty value is an error too: an empty `log.retention.hours` would silently mean 3 days. An invalid substituted value is never quoted, since the variable may name a secret by mistake.
