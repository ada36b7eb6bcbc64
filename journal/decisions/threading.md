# Threading

## Problem

Most batches hold one record, so the cost per batch decides capacity. Kafka 4.4 spent 220 µs of CPU per message at 25,000
keyed messages/s, and a stalled append blocks request threads that all partitions share. The budget here is 26 µs per
message on each broker: two cores at 75,000 messages/s.

## Options

| Option | Cost per batch | During a disk stall | Deterministic simulation |
|---|---|---|---|
| Network threads, a request pool and a lock per partition | Two hand-offs and a lock | The pool fills with blocked appends | No |
| A virtual thread per request | A continuation, a lock and a wake-up for each wait | File I/O occupies a carrier thread | No |
| One event loop for the whole broker | None | Unaffected | Yes, but limited to one core |
| One event loop per core, each owning a fixed set of partitions | One task per request and shard | Unaffected | Yes |

The last was chosen, by reasoning. Its weakness is that one partition cannot use more than one core.

Shards now [share threads and sockets](shard-cycle.md) until the load needs more.

## Consequences

- Sockets live on the shard loops. Brokers publish their shard count, and a follower shard connects to the leader shard that
  owns the partition, so replication never crosses threads.
- The shard of a partition is a multiplicative hash. `index % shardCount` would put all leaders of a broker on one shard
  whenever the shard count divides the broker count, because placement is round robin too.
- All timeouts of a shard share one 20 ms tick that visits only partitions with pending work. A timer per batch would cost
  more than the append.
- The tick's time advances by at most two intervals per tick. A leader that was paused therefore does not see its followers
  as lagging when it resumes.
- Blocking file operations are short tasks on I/O loops. The simulator runs the same tasks on a simulated disk.

## Shard count

On two cores, one shard used 28% less CPU per message than two, but had no headroom for a 2x burst
([measurements](cpu-per-message.md)). The default is one shard per two cores, but at least two ([latency budget](latency-budget.md#shard-count)).
