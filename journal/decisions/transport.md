# Internal transport

## Problem

Replication sends about 1 KB to 1 MB per message, between shards that each own a thread. A message should cost one
write, one read and no thread hop, and a broker should need no port besides its configured listeners.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which thread serves an accepted connection | The handshake names a service, and the channel moves to that service's loop. The initiator waits for the answer, so no bytes are in flight during the move. Cost: one round trip per connection. | Forwarding messages between loops: a wake-up per message. A port per shard: the configuration has one. |
| Sharing the port with Kafka clients | The magic number is negative, so it is never a request size. | A separate listener would make Kafka's single-listener configuration invalid. |
| Receiving large frames | The decoder supplies the receive buffer, sized to twice the recent frames (32 KiB to 2 MiB). An incomplete frame is continued in place. | Netty's length-field decoder with the default allocator reads at most 64 KiB per call and copies into a cumulation buffer. Rejected from its source, not measured. |
| Task quantum | 1 ms. | Netty's default is 1 s, and its system property cannot go below 100 ms. A task that resubmits itself would starve the sockets that long. |
| Callbacks during `send` | Deferred to a task. | Netty reports write failures and writability inside `flush`, which would re-enter the caller's state machine. |

Netty creates a channel's receive handle at the first read and ignores a later change of the allocator. The protocol is
known only after that read, so `ReplaceableReceiveAllocator` looks the allocator up again for each series of reads.

## Measurements

Loopback, one sending and one receiving loop with epoll, CRC32C on both sides, three runs of 1 s on a shared 32-core
virtual machine at a load average of 16.

| Case | Result |
|---|---|
| 100 KB messages, 4 in flight | 3.1 to 3.4 GB/s |
| 1 MiB messages, 4 in flight | 2.0 to 2.2 GB/s |
| 1 KB request and answer, 1 in flight | 108 to 134 µs per round trip |
| A 200 µs timer, one run, p50 / p99 | 299 / 629 µs on an epoll loop; 304 / 479 µs on a plain thread |

That is ten times what a broker replicates at peak, so the transport was not tuned further.

TLS is a handler before `HandshakeDecoder` and `FrameDecoder`; see [tls.md](tls.md).
