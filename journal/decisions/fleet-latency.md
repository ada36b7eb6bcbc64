# Latency on 60 brokers

## Problem

At 300,000 keyed messages/s, p99 was about 150 ms once [placement](placement.md) was fixed. A bare relay on the same machines
has 28 ms, and the producers linger for 10 ms. The set-up is in [docs/reference/fleet.md](../../docs/reference/fleet.md).

A broker used 1.4 of its 2 cores, 0.6 of them in the JVM, and the hypervisor withheld another 0.25. One broker, sampled while the
JVMs were still compiling, had event loop delays of 8 to 10 ms, TCP round trips of 12 to 23 ms against a minimum of 1 to 4 ms,
and WAL writes of 2 ms. So the time went into waiting for a core, most of which the network tunnels use per packet.

## Fewer packets by pacing

The guess was that longer intervals would free enough CPU to repay their own delay. One run switched variants every 10 s, with two
shards per broker; the keys are those of [the experiment](../../experiments/fleet-pacing/README.md). Packets are sent per second by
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

## Replay of a few partitions

Two runs had shown 44.6 and 22.2 MiB/s against Kafka's 46.7 and 30.2. A consumer that counted the partitions and bytes of each response, and `ss` on
the broker, tested the guesses:

| Guess | Finding |
|---|---|
| Smaller responses, or long polls | No. From memory, both systems return 260 KB per fetch, in 7.1 to 7.4 ms |
| Round trips per fetch | Yes, for both. The consumer's receive window is about 120 KB. With `receive.buffer.bytes=-1`, 29 MiB/s became 54 on Runflat and 60 on Kafka |
| Responses that lack partitions whose read is pending | Yes, from disk: 10% of the responses on a fast network, most with one partition of four. Kafka had none |
| The read-ahead starts too late, at the middle of a window | Wrong. [Starting it at once](../../experiments/early-read-ahead/README.md) left 11 to 12% |
| The windows are too short | Yes. The number of partial responses did not grow with the rate, which pointed to certain ranges of the log |

A segment with references is mostly 61-byte entries, so the scanner read only a small part of the file for a window of 1 MiB. Where the batches
had been copied into the segment instead, that part held one or two of them, and the scheduler still charged 1 MiB. The scanner now reads on, four times
as much each time, until the window is half full. Three clusters each ran these four in turn three times, for 20 s beside live load:

| Version | Partial responses | Mean MiB/s |
|---|---|---|
| Before | 709 of 12,264 | 16.0 |
| Full windows (chosen) | 0 of 11,596 | 15.7 |
| The same with the earlier read-ahead | 0 of 11,178 | 15.1 |
| Kafka | 0 of 9,777 | 13.2 |

**The defect is gone, but the rate did not measurably change.** It cost about 4% of a response's bytes, and one version on one cluster moved between 6 and
22 MiB/s within minutes. Runs of 10 GiB had 30.4, 15.2 and 19.0 MiB/s before, 29.5, 19.1 and 18.5 after, and 24.8, 12.8 and 19.5 on Kafka; the later
version also has the cold-read pacer. One run of the old version missed the p99 goal, with 30.7 against 20.0 ms.
Sixteen alternations of one second each, without live load, put the old version 7 to 15% above Kafka and the new one
6 to 15%. So the original gap was probably the network's variation between runs.

## Earlier figures

These came from other machines, with 3 cores per load machine instead of 4, so the change is not that of the code alone.

| Case, at 300,000 messages/s | Then: p99 / healthy p99 | At aafe4d5 |
|---|---|---|
| Replay of 200 GB | 367 / 175, at 2,262 MiB/s, paced only by the disk | 153 / 97, at 1,624 MiB/s |
| Led by one throttled disk; by three | 252 / 128; 221 / 207 | 127 / 88; 141 / 93 |
| Led by one failed disk; by three | 2,179 / 186; 252 / 145 | 140 / 113; 173 / 113 |

The windows with 2,179 ms began 10 s after throttled ones, and [such a double fault](fault-latency.md#leadership-moves-on-a-slow-network) reproduces seconds.
With 50 s between faults in a replica set, no record of a led partition took over 582 ms in a fault. The logs show exactly the 20 throttled disks as degraded and
the 20 failed ones as failed. The outliers of the error run, 0.7 to 1.4 s, came 11 to 24 s after a restart, around the return of
leadership. The likely cause is that the new leader's JVM was still compiling. The throttled run, which has no restarts, stayed below 0.5 s.

The first fleet also carried 1.5 M messages/s for 60 s with a broker killed after 20 s (p99 909 ms), and 1 M with three groups (705 ms). On the second, the
bare relay had a p99 of 7.6 s at 1.5 M, against 0.8 s on the first. At 1.4 M with a broker down, the hypervisor withheld 0.65 cores from two brokers and every shard
fell behind; at 1.8 M no broker lost more than 0.46, and five shards kept up. The slowest machine of the minute sets the highest rate.

## Mistakes in the method

- With `retention.ms=20000` and later 60000, producers that fell further behind than that wrote records that had already
  expired, since retention goes by the producer's timestamp. The tail group then reported `OFFSET_GAP`, on Kafka too. Each
  case pointed to a backlog: the placement defect, [a blocked partition](old-duplicates.md), and Kafka's overload. A deliberate
  overload needs `message.timestamp.type=LogAppendTime`.
- The Java producer sends one batch per partition in a request and has five requests in flight. With `batch.size=16384` the
  busiest partition is limited to 80 KB per round trip, which 6 brokers showed as a backlog at 25,000 messages/s each.
- One run throttled brokers that were four apart in the ring 12 s after each other. The earlier one was still degraded and outside
  the ISRs that they share, so those partitions needed the throttled disk, and p99 was 4.8 s. That is a double fault.
- A 200 GB replay at 300,000 messages/s for 190 s, on 10396a0, ended with `UNAVAILABLE`: 15 brokers' directories became full during the load and refused appends. The
  machines report a volume of 252 GB with 24 GB free, and the reserve for copying large batches follows the volume's size, so only about 16 GB were usable.
  The published run lasts 90 s.
- In Kafka's first replay, 4 of 30 shards failed while writing the backlog, because batches of the busiest partition expired after 120 s. The other 26 had a
  median p99 of 1,070 ms before and 1,880 ms in the replay, and none had finished after 170 s. The repetition raised `delivery.timeout.ms` and `max.block.ms`.
- One run was discarded because 15 brokers had found their port still held by a killed Kafka process. Check the broker count before creating topics.

## A log start that went back

In one shard of a fault run, the final read skipped to offset 10,272 after retention, and the log then started at 10,038. The load
had ended, and leadership was returning to restarted brokers, whose segments have other boundaries. A leader sent the log start of
its retention only together with appends, so an idle partition's followers never received it. It is now sent at once. Making
retention wait for the followers would close the remaining round trip, but would let a slow follower keep a full disk full.
[DeleteRecords](log-start.md) does wait.

## Four cores per broker

These runs are in `git show 43dbb9b:docs/fleet.md`, with follower reads and compacted topics; those with 2 cores and Kafka are in `git show fe0454a:docs/fleet.md`. The builds alternated, and the current one
went first at each rate. It used 9 to 14% less CPU and had no better p99.

- **1.5 M messages/s is worse than on 0.1.0** in the one pair of runs. Disks that stall by themselves are now marked degraded and get substitutes, which adds
  writes to the other slow disks; the 5-minute run had 32 such assignments and 8 demotions. The order of the runs does not explain it, since that run came later. No run
  had `substitute.enable=false`, which is the next experiment.
- **One shard of the 5-minute run counted 332 violations**, and the script ended it before it printed their kinds. For 35 s before the first one, its three groups received
  about two thirds of what they were due, with latencies of 28 to 64 s. The retention was 25 s, and a tail group that retention overtakes is an `OFFSET_GAP`. That is the likely cause, and it is not
  confirmed. The generator should print each kind when it first occurs.
- In the run with a lost broker, the disk that stalled every 12 s stayed degraded for 44 s. That exceeded the shortened grace period, so its replicas began to be replaced as well. The default is 30 minutes.
- At 750,000 messages/s, the stalls after a kill were not hidden, and at 300,000 they were, so the substitutes are placed correctly at this size. At the higher rate the stalled disk
  needed over 2.5 s more to write its backlog of 174 MB. A second slow disk in the same replica sets is the suspect. The lower rate's run lost another broker's machine, and gave no verdict.

## After the WAL's rate limit was fixed

The regression at 1.5 M messages/s and the disks that "stalled by themselves" were [the WAL's rate limit](wal-rate-limit.md). [Sixty brokers](../../docs/reference/fleet.md) has the repeated runs. No commit was limited
in the 5-minute run, and no disk was degraded in it. The two builds took turns in going first. Stalls after a kill are now hidden at 750,000 messages/s.

- **The 332 unnamed violations have a counterpart with a name.** The slowest load machine again fell behind retention, and now reported `EXPIRED_UNREAD`: its groups expected offsets below the log start.
  That the earlier ones were the same is likely, and cannot be proven.
- **One load machine reported `OFFSET_CONFLICT` and `LOST_COMMIT` at offset 0, which was the script's fault.** Its generator was 45 s behind and outlived its run. The script wiped the brokers and started the next cluster at the
  same addresses, whose controller logged the creation of that generator's topic with one partition 4 s later. The violations are all in partition 0, after the measured period.
- In the 5-minute run, 11 of the 29 demotions were for peers that could not exchange messages for seconds, and five brokers lost 8 to 15% of their CPU time to their hosts.
  Why its stalls were not hidden was not analyzed; a peer that is slow at the same time would explain it.
- Writing a backlog without pacing saturates the brokers, and the slower machines are then demoted in turn: 46 times in the run with 200 GB. No send failed, but 2% were retried.
