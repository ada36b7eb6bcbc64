# Clients of a silent broker

A broker that is paused or without power closes no socket. Its partitions have new leaders after 1.5 s, but default clients waited 30 to 78 s.

## What the clients' sources allow

| Client | Finding |
|---|---|
| librdkafka | Any lost connection forces a metadata refresh. Current versions then drop a broker that is not listed, and retry its requests elsewhere |
| Java 4.4 consumer | Any lost connection causes a refresh, and fetches move at once. The refresh goes to the least loaded node, which can be the silent one |
| Java 4.4 producer | A refresh cancels no request, and [blocks the successors too](fault-latency.md#a-pause-during-the-return-of-leadership). Only `REBOOTSTRAP_REQUIRED` closes the connection |

An error instead of a closed connection would also cause a refresh, but it stops a healthy partition until the refresh has returned.

## Results

Three brokers in network namespaces on a busy machine. The figures are each client's longest gap on any partition, in seconds.

| Default client | Before, paused | Peers close connections, paused | The same, cut off |
|---|---|---|---|
| librdkafka 2.14 producer, 8 | 60 to 61 | 3.3 to 5.2 | 3.3 to 5.0 |
| librdkafka 2.14 consumer, 8 | 47 to 78 | 2.3 to 3.6; one 30 | 3.1 to 4.4 |
| Java consumer, 8 | 30 | Two 9; six 35 to 47 | Five 3.4 to 5.0; three 30 |
| Java producer, 8 | 30 | 30 | 30 |

In the middle run the load average was above 100, and a second broker was wrongly demoted. With three brokers, about half of the Java
consumers send their refresh to the silent broker; more brokers should lower that share.

| Java producer with [`REBOOTSTRAP_REQUIRED`](../../experiments/rebootstrap/README.md), by its bootstrap list | Gap |
|---|---|
| All three brokers, 12 | Eight 3.7 to 4.7; four 30 to 35, on all partitions |
| One healthy broker, 6 | 3.6 to 4.8 |
| The silent broker, 6 | All partitions, until the run ended |

A broker cannot know a client's bootstrap list, and the last row turns a delay into an outage. So it is not in the product.

## Held joins

A Java consumer waits 305 s for a JoinGroup response. The initial rebalance delay held each new group's request for 250 ms, and a coordinator
that fell silent then stopped the group. The coordinator now refuses the join during the delay, counts the client as pending, and completes the
generation when all pending clients have returned. Only the Java client is refused, since librdkafka would retry after 1 s.

45 threads formed new groups while one of three brokers was cut off for good, with the delay raised to 2 s to get enough cases:

| Answer during the delay | Groups still waiting 75 s later | Median time to form |
|---|---|---|
| None: the join is held | 14 | 2,171 ms |
| `COORDINATOR_LOAD_IN_PROGRESS` | 16 | 2,110 ms |
| **`NOT_COORDINATOR`** | 2 | 2,225 ms |

The first attempt gained nothing: the client sends its next join to the silent broker, with the same timeout. After `NOT_COORDINATOR` it
reconnects, and a connection attempt has a short one. With the default delay on a machine under heavy load, the counts were too small
to tell apart: 5 of 100 with the held join, and 3 of 120 now.

Later rebalances still hold their joins. Polling there would make each one wait for the slowest application's next `poll`.

## No signal frees a Java producer safely

Quorum commit removed the brokers' own waits for a silent peer, so the client's 30 s dominate a rack's loss. I read the client again, on its development branch of January 2027 (4.5.0), for every call that cancels a request in flight.
`NetworkClient` has one such method, and the producer reaches it in four ways:

| Path | Can a live broker cause it? |
|---|---|
| That socket is closed or reset | Only by forging packets from the silent host's address |
| `request.timeout.ms` passes | No. No response or telemetry subscription changes the timeout |
| The client itself calls `disconnect` | No. The admin client and the classic consumer call it; the producer never does. Removing a broker from Metadata closes nothing |
| A rebootstrap: `REBOOTSTRAP_REQUIRED` in Metadata or ApiVersions, or 5 minutes without metadata | Yes, but the client then discards all metadata and connections, and starts from its bootstrap list |

The ApiVersions form is new, and has the same effect as the one that was measured above. Its version 5 omits the node ID on a bootstrap connection, so a broker could now learn that it is itself in a client's bootstrap list. That would exclude the permanent outage.
It does not exclude the other: the client picks any address of the list, and stops all partitions while it waits for a silent one. With a rack out that is a third of the producers, as the four of twelve above.

Accepting the successors of the lost batches on the new leader would break the order, and acknowledging them would invent records. So no signal is sent, and the live leaders' partitions continue until `buffer.memory` is full.
librdkafka needs none beyond the closed connection: it drops a broker that Metadata no longer lists, with its requests.
