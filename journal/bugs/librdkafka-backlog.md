# A librdkafka backlog that reached its delivery timeout

## Problem

In pass 4 of the [fault run](../decisions/fault-testing.md#failures-of-pass-4), the producer with 3 records per batch fell 300 s behind on its busiest
partition. Its sends timed out, and librdkafka renumbered and duplicated others. Either our refusals slowed it, or the workload asked
more of the client than it can deliver.

## Experiment

`experiments/librdkafka-backlog/run.py` runs that producer, with librdkafka 2.14.1, for 190 s against four brokers. The busiest partition
gets 45 records/s. Faults of 5 s follow in a fixed order: kill all, pause one, stop one, kill two, pause two, kill one. The kernel had no
netem, so a proxy adds 10 to 30 ms and holds 2% of the writes for 230 ms. It does not shrink a congestion window as real loss does.

Each pair ran at the same time on one overloaded machine, once. Kafka 4.4.0 had a session timeout of 3 s.

| Broker | A fault every | Best 5 s on the busiest partition | Largest backlog there | Delay p90 | Longest delay |
|---|---|---|---|---|---|
| Kafka | 25 s | 121 records/s | 609 | 7.0 s | 14.9 s |
| fe0454a | 25 s | 108 records/s | 315 | 1.8 s | 9.0 s |
| Kafka | 9 s | 147 records/s | 5,178, growing until the faults ended | 75 s | 116 s |
| Runflat, with one admission path | 9 s | 140 records/s | 1,050 | 14 s | 24 s |

## Result

The refusals do not slow it. On both brokers the client catches up at about three times the offered rate at best, so it falls behind for
good once the partition is writable for less than about a third of the time. Kafka reached that point and Runflat did not, because its outages
are shorter. The fault run adds power losses, network partitions and real loss to a schedule of that density.

So the workload was wrong: it tested the client's throughput. That producer now skips its sends while 2,000 records are unacknowledged.
Its pipeline stays full, its settings are unchanged, and a timeout, a duplicate or an epoch bump is still a violation. A partition
that stays stuck for 300 s still causes one.
