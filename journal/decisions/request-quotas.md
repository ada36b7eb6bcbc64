# Request quotas

A request's work moves between its connection's loop, other shards and workers, so timing the handler would miss most of a Produce or Fetch request.
But all of it runs in the connection's flows of `FairExecutor`, which already times each task. The quota charges those durations.
Without a quota that adds one field read per task and one check of an empty map per request, and no clock read. No benchmark has compared the two builds.

| Choice | Alternative | Reason |
|---|---|---|
| Elapsed time, as in Kafka | The thread's CPU time | That needs a system call per task. The price: a preempted task is charged in full, up to 100 ms |
| A mute of at most 1 s, and a deficit of at most 10 s | The byte quotas' 5 minutes | Heartbeats share the connection, and Kafka has the same bounds |
| Nanoseconds per second in the existing record | A new record with a double | One more enum constant, and the same buckets and precedence |

Mutes postpone the end of a SASL session for up to 32 MiB. Requests of 50 bytes would have kept an expired token's session for days, so each mute of this quota counts as 1 MiB.

## Measured

One librdkafka producer sent requests of one 100-byte record with `acks=all` to three replicas. Six nodes and the client shared 4 cores on a machine with a load
average above 80, so preemption inflated the charged times. Each run took 6 s. No request failed.

| `request_percentage` | Requests per second, two runs | The leader's CPU, in percent of a core (idle: 3) |
|---|---|---|
| 1 | 50, 73 | 9, 10 |
| 2 | 115, 346 | 14, 15 |
| 4 | 638, 852 | 28, 22 |
| None, four runs | 8,900 to 22,900 | 30 to 84 |

The rate grows faster than the quota, probably because requests that arrive together cost less each. The leader's CPU includes sockets, replication and the WAL, which are not charged.
