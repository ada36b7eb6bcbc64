# Draining, rebalancing and throttles

## Problem

Kafka's reassignment tool needs a hand-written plan and leaves throttles behind when it is interrupted. A plan that ignores
the ring of [placement.md](placement.md) also gives every broker many peers.

## The command keeps no state

The plan is a function of the metadata, and counts a reassignment in progress as complete. The command starts a few moves
per broker and reads their progress from the metadata, so running it again resumes it. A plan stored in the controller would
survive the command, but needs records, cancellation and planning on the controller's loop. It was not built.
The controller has since [taken over the moves](balancing.md), still without a stored plan.

A drain is marked with Kafka's own `cordoned.log.dirs=*`, so one record type carries both the cordon and the rates.

## Movement against peer counts

Pure minimal movement takes a few replicas from every broker, which makes the new broker a peer of all. The planner first
makes only moves whose destination is a peer of the other replicas, so load diffuses along the ring. It stops within 5% of
the mean, since exact balance would diffuse around the whole ring. Other moves come last.

Planned with 3 racks, 3 replicas and width 6, one plan each (`ReassignmentPlannerTest`). "Exact share" is what the new
brokers hold at the mean.

| Brokers, partitions | Exact share | First version: copies; mean and highest peer count | Final |
|---|---|---|---|
| 3 to 6, 600 | 900 | 855; 2.0, 2 | 855; 4.0, 4 |
| 6 to 9, 60,000 | 60,000 | 57,000; 5.3, 6 | 57,000; 6.0, 6 |
| 60 to 63, 6,000 | 857 | 1,430; 7.1, 10 | 1,430; 6.2, 8 |
| 60 to 90, 6,000 | 6,000 | 8,019; 29.4, 57 | 7,816; 6.7, 19 |

The first version had two faults, which were fixed together. Every broker offered its partitions in the same order, so 3 to
6 ended as two disjoint triples; each now has its own order. And 30 new brokers form one arc of the ring, whose middle has
no old peer, so single replicas scattered there; now the other replicas of such a partition follow the first.

## Throttles

Withholding credit on the existing catch-up session would also slow a restarted replica that shares the connection. So
throttled replicas have a third kind of session. Both ends pass its credit through a token bucket that the broker's shards
share. The bucket counts bytes and not time, so that raising a rate of 1,000 bytes/s takes effect at once. A follower is
admitted only after it has left that session; otherwise the high watermark would wait for the throttle.

The commands use `reassignment.throttled.rate` instead of Kafka's replica lists. It applies only to replicas that are being
added, so a rate that an interruption leaves behind cannot slow the recovery of a restarted broker.

## Latency during moves

One run on a shared 32-core machine (load average about 15, one disk for all nodes): 4 brokers, 60 partitions with a 2 GiB
backlog, 10,000 keyed messages/s and three groups, default options.

| Period | Delivery p99 of each second | Highest latency |
|---|---|---|
| 12 s before | 9 to 11 ms | 17 ms |
| `broker drain`, 82 replicas in 16 s | 14 to 25 ms | 201 ms |
| First 19 s of `cluster rebalance` onto the empty broker | 9 to 13 ms, and one second of 37 ms | 47 ms |

Two seconds of that drain had maxima of 101 and 201 ms. A reassignment that dropped its leader then elected another at
completion, without a handover. Now the leader hands over once the targets are in the ISR, and its successor completes the
reassignment. Handing over when the move starts was not tried; it would move each leadership twice.

The same commit with and without that rule, alternately, on 16 cores of the shared machine while builds ran on the others:
4 brokers, 120 partitions, 5,000 keyed messages/s, three groups, no backlog. Times are in ms.

| Run | Rule | Delivery p99 | Highest latency | Longest produce gap |
|---|---|---|---|---|
| One drain after 6 s of warm-up, three runs | Without | 36, 93, 56 | 151, 224, 146 | 220, 232, 224 |
| | With | 78, 81, 70 | 134, 170, 116 | 106, 116, 108 |
| Three drains and rebalances after 25 s, one run | Without | 39 | 220 | 202 |
| | With | 16 | 110 | 45 |

The produce gap at least halved in every pair. In the short runs the JVMs were still compiling, three of the six reported
the generator as a possible limit, and p99 was worse with the rule in two of the three pairs. The warm pair is a single one.

## A directory that hangs while opening

A fixed timeout would drop a slow, healthy disk with a large WAL whenever an empty one opens at once. The broker instead
stops waiting for a directory that opens no file for 15 s while another is open. It cannot be attached later, since a
broker registers its directories once.

The test of a disk replacement also found that a broker chose the directory of a lost replica by hash, so the new disk got
back only its share of them. It now chooses the directory with the fewest logs.
