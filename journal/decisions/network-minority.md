# A broker that is cut off from some partitions

A broker without a lease and without some peers cannot tell a network partition from an outage of those nodes. In the first case, its clients must leave.
In the second, it must keep serving what it can commit. Only the chosen option was built and measured.

| Option | Result |
|---|---|
| Isolate the broker although it leads a partition alone | Not chosen. That partition would stop during an outage of the other nodes |
| Return `LEADER_NOT_AVAILABLE` and keep the connection | Not chosen. Clients repeat Metadata requests on an open connection |
| Close the connection without a response | Not chosen. A client could not find the partitions that the broker serves, and would reconnect to the former leader |
| Respond per partition and then close, once any peer is unreachable | Not chosen. Without the controllers and one broker, all other brokers would close connections |
| The same, once the broker reaches at most half of the probed brokers | Chosen. librdkafka clients moved within 2.3 s in both reproductions |

**Cost.** In a minority, Metadata responses are not cached. A client that uses both kinds of partition loses its connection at each refresh on that broker, and repeats its unanswered requests.
`/ready` fails there, also if the other nodes are down. A healthy leader reads one more volatile field per append.

**Not covered.** A broker that is cut off together with most of the brokers that it probes still returns its last metadata.
