# Clients that closed together could end a broker

The load `produce-burst` of the stress suite found it. A broker of 1 GiB stayed near 470 MiB, and reached 813 to 1,003 MiB in the runs whose 4,000 connections closed while their requests were waiting.
Producers do that after their request timeout.

**Cause.** When the peer closes a socket, Netty reads all of its input, even while reading is suspended. No pool delayed that, so each connection added its whole socket buffer.

**Fix.** While received bytes take three times `queued.max.request.bytes`, the rest of such input is discarded. Those requests are a suffix of the connection's, and none was acknowledged.

| Other option | Why not |
|---|---|
| Leave the input in the socket, by giving Netty an empty buffer | The broker would not see the close, on which forwarding and held commits depend. A reset would make the loop spin |
| Discard as soon as the pool is exhausted | One producer with `acks=0` that flushes and closes could then lose its own last records |

**A regression.** A tester, a model, showed that one request of 40 MiB filled that limit on a broker of 1 GiB, so an `acks=0` job of 100 KB lost 9 of its 10 records.
Input is now discarded only if the closed connections themselves also hold twice the setting.

**Tests.** `ClosedConnectionsIT`, `ClosedInputAdmissionTest`.

**Cost.** Under that overload, a producer with `acks=0` that closes can lose its unread records. With 1 GiB, 64 simultaneous jobs of 3 MiB lost 1.7% under the first rule, and none on 0.4.0.
