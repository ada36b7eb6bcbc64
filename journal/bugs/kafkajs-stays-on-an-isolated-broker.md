# A restarted KafkaJS consumer stayed on an isolated broker

**Found by** `ClientFailoverIT`, once in CI. With 16 KafkaJS consumers in that scenario, one failed in the first run.

**A wrong guess.** The visible part of the log showed a crash and a pause of 30 s after a coordinator was killed. That
is within the test's 60 s, and happened in 9 of 48 such phases. KafkaJS commits to its cached coordinator, and sends
FindCoordinator again only after a fetch error or a response from a coordinator. It restarts after six errors, its
LeaveGroup goes to the dead broker, and the rebalance waits for the abandoned member's session. A broker could end that
only with a false fetch error, or by removing a member before its session timeout. It is listed as a client's issue.

**Cause.** The phase that failed in the reproduction was the isolation. A restart empties KafkaJS's broker pool, but
keeps its bootstrap connection's API versions. It then reconnects without ApiVersions, which an isolated broker would
reset, and sends Metadata, which closed the connection. KafkaJS tries another address only if connecting fails, so it
restarted every 300 ms on the same broker.

| Option | Result |
|---|---|
| Reset instead of closing | Not built. By the client's source, any error of Metadata keeps the address |
| Stop listening while isolated | Not built. Peers share the listener |
| Respond with the last metadata | Not built. It names the isolated broker as a leader, which the consumer would keep for 5 minutes |
| Respond with the other brokers and no topic | Chosen. KafkaJS fills its pool, and asks one of them for the missing topics |

An admin client would take an omitted topic for a missing one. So only a request that allows topic creation, in
KafkaJS's version and on a connection without ApiVersions, gets that response. A consumer with
`allowAutoTopicCreation: false` sends the same bytes as the admin client, and still waits.

**Test.** `IsolatedBrokerTest.sendsARestartedKafkaJsConsumerToTheOtherBrokers`. `ClientFailoverIT` is unchanged.
