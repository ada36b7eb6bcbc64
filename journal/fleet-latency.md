# Latency on 60 brokers

## Problem

At 300,000 keyed messages/s, p99 was about 150 ms once [placement](placement.md) was fixed. A bare relay on the same machines
has 28 ms, and the producers linger for 10 ms. The set-up is in [docs/fleet.md](../docs/fleet.md).

A broker used 1.4 of its 2 cores, 0.6 of them in the JVM, and the hypervisor withheld another 0.25. One broker, sampled while the
JVMs were still compiling, had event loop delays of 8 to 10 ms, TCP round trips of 12 to 23 ms against a minimum of 1 to 4 ms,
and WAL writes of 2 ms. So the time went into waiting for a core, most of which the network tunnels use per packet.

## Fewer packets by pacing

The guess was that longer intervals would free enough CPU to repay their own delay. One run switched variants every 10 s, with two
shards per broker; the keys are those of [the experiment](../experiments/fleet-pacing/README.md). Packets are sent per second by
the median broker.

| Variant, in the order run | p50, p99 ms | Packets | Withheld cores |
|---|---|---|---|
| Product, JVMs still compiling | 81, 249 | 5,623 | 0.30 |
| `cap=20` | 61, 177 | 5,876 | 0.26 |
| `cap=20 percent=100` | 60, 157 | 5,082 | 0.22 |
| `min=10 report=12 wal=4` | 55, 161 | 5,875 | 0.21 |
| The same and `grid=2` | 59, 226 | 5,417 | 0.18 |
| The same and `fetch=20`, without the grid | 69, 202 | 4,879 | 0.17 |
| The same and `response=15` | 63, 180 | 5,037 | 0.17 |
| `min=20 report=20 wal=5 fetch=30 response=20` | 61, 161 | 4,052 | 0.06 |
| `min=20 report=20 wal=5` | 57, 154 | 4,961 | 0.13 |
| `wal=4` | 62, 173 | 6,362 | 0.25 |
| `fetch=20` | 62, 150 | 6,013 | 0.24 |
| Product | 61, 152 | 6,282 | 0.28 |

The first row alone would have suggested a gain of a third; the last shows that it was warm-up. Three of the 60 brokers had
started late and held no partition. No variant beat the product. Whatever one path saves, the clients spend: a consumer fetches
again as soon as it has an answer, and a producer sends as soon as one of its five requests completes. The intervals stay.

## One shard

Replication has a connection per peer and shard, so one shard halves those packets without any wait.

| One shard, each variant twice | p50 ms | p99 ms |
|---|---|---|
| Product | 49, 45 | 125, 111 |
| `cap=20 percent=100` | 44, 49 | 115, 120 |
| `min=10 report=12 wal=4` | 46, 47 | 112, 114 |
| The same and `fetch=20` | 48, 46 | 113, 102 |

This is a quarter less than with two shards, in a separate run on a later commit. The default stays one shard per core, because
[two are better](cpu-per-message.md) when the broker has both cores to itself. The fleet runs with `num.shards=1`.

## What remains

The generators are as loaded as the brokers: 2 of 3 cores for 10,000 messages/s over 120 connections, with a client thread
waiting for a core about 40% of the time. The relay has neither a disk nor a request per fetch. We did not separate these shares.

## Mistakes in the method

- With `retention.ms=20000` and later 60000, producers that fell further behind than that wrote records that had already
  expired, since retention goes by the producer's timestamp. The tail group then reported `OFFSET_GAP`, on Kafka too. Each
  case pointed to a backlog: the placement defect, [a blocked partition](old-duplicates.md), and Kafka's overload. A deliberate
  overload needs `message.timestamp.type=LogAppendTime`.
- The Java producer sends one batch per partition in a request and has five requests in flight. With `batch.size=16384` the
  busiest partition is limited to 80 KB per round trip, which 6 brokers showed as a backlog at 25,000 messages/s each.
- One run throttled brokers that were four apart in the ring 12 s after each other. The earlier one was still degraded and outside
  the ISRs that they share, so those partitions needed the throttled disk, and p99 was 4.8 s. That is a double fault.

## A log start that went back

In one shard of a fault run, the final read skipped to offset 10,272 after retention, and the log then started at 10,038. The load
had ended, and leadership was returning to restarted brokers, whose segments have other boundaries. A leader sent the log start of
its retention only together with appends, so an idle partition's followers never received it. It is now sent at once. Making
retention wait for the followers would close the remaining round trip, but would let a slow follower keep a full disk full.
[DeleteRecords](log-start.md) does wait.
