# Cooperative members read 49 records twice

`ConsumerProtocolIT` failed once, and its cooperative members then got a commit at each revocation. A reviewer (a model) noted that nobody had reproduced the explanation.

**Cause.** It is in the Java client. A cooperative member commits automatically before its join, keeps reading during it, and revokes without another commit.

Three such members of kafka-clients 4.4.0 joined in turn, with automatic commits only, while about 400 records/s arrived:

| Broker | Records read twice, per run | Records read below an acknowledged commit |
|---|---|---|
| Apache Kafka 4.4.0 | 40, 10 | 0 |
| Runflat | 10, 2, 4, 8, 9 | 0 |

That shows the mechanism on both brokers. The failed run's own log is gone.

**Test.** `runningGroupChangesItsProtocolInBothDirections` has a third case: cooperative members with automatic commits alone and no duplicate, in which records arrive between the rebalances.
