# Which coordinator errors clients retry

**Problem.** Runflat moves a coordinator after 1.5 s of pause, so an error that a client mishandles is common here. A librdkafka member
[stopped for good](../bugs/record-2-librdkafka-member-never-starts.md) after one.

The table follows from the sources of librdkafka 2.14.2, Java 3.9.0 and its development branch, kafka-python 2.3.0 (Heartbeat, OffsetFetch and TxnOffsetCommit only)
and KafkaJS. "Moved" is `NOT_COORDINATOR`, "unconfirmed" `COORDINATOR_NOT_AVAILABLE`, and "loading" `COORDINATOR_LOAD_IN_PROGRESS`.

| Call | What clients do not retry | Response |
|---|---|---|
| OffsetFetch | librdkafka: moved and unconfirmed. Java 2.8: unconfirmed | Unconfirmed becomes moved. Partitions get `UNSTABLE_OFFSET_COMMIT`. librdkafka outside a group [gets a close](../bugs/librdkafka-admin-crashes-after-a-coordinator-move.md) |
| Heartbeat | Java and kafka-python: loading | It waits for up to 1 s, and loading then becomes unconfirmed |
| SyncGroup | Java: loading | `REBALANCE_IN_PROGRESS` |
| JoinGroup | KafkaJS: unconfirmed and loading restart its consumer | Unchanged |
| ConsumerGroupHeartbeat | None | Unchanged |
| A leave in either protocol | A closing client may not repeat it | It waits for a loading coordinator for up to 1 s |
| OffsetCommit | librdkafka retries all three a limited number of times, and then reports the error | Unchanged |
| TxnOffsetCommit | kafka-python: any error | The broker retries, and closes the connection after a move |
| FindCoordinator | Java asks the same broker again while that connection is idle | [A broker that names itself without confirmation closes](../bugs/groups-7-replaced-coordinator-accepts-heartbeats.md) |

## Options for OffsetFetch

| Option | Result |
|---|---|
| Close the connection | Not for members. librdkafka retries, but not if its assignment has changed meanwhile: those partitions then stay queried for good |
| Loading instead of moved | Not built. It retries on the same broker, and a consumer without heartbeats looks up its coordinator only every 10 minutes |
| `KAFKA_STORAGE_ERROR` | Not built. librdkafka looks up and retries, but every client would have to be recognized |
| **Moved, with unstable partitions** | librdkafka looks up and retries. Other clients read only the group's error |

If the assignment has changed during the request, librdkafka does not retry, and starts an unstable partition at the returned offset. With -1 that applies
`auto.offset.reset`, also during an ordinary open transaction. It therefore gets -1000, its own marker for a committed offset that must be queried.

**Not avoided,** by reading: the same change of the assignment followed by a lost connection. No response reaches the client then.
