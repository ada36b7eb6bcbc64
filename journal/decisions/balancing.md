# Balancing in the controller

## Problem

`cluster rebalance` counted replicas, so it copied nothing when one broker took 82 MB and the others 1 to 3. An added disk stayed empty. The command knew neither sizes nor free space:
it found paused copies by polling, and three of its failures to redirect them were known issues. Its exit ended the work.

## Decisions

| Part | Chosen | Rejected |
|---|---|---|
| Load | Counted batches, bytes and reads of each leader, in a fixed cost model | A shard's CPU time divided among its replicas. Shards share threads, the cost per message falls tenfold with the rate, and time spent waiting for a core is missing from it |
| A slower machine | Two steps of 15% when its shards' timers are late, at no more than its fair load | Load divided by busy time: a relieved broker has the same fixed costs, so it looks slower still |
| Report times | The controller aligns them | Own timers. While load rises, a broker that reports 10 s later has seen a third more of its first 30 s |
| Requests | Dynamic settings | A record type. A lost broker holds the cluster version at 3 until it is drained |
| A copy that no longer fits | Cancel, then plan again | A direct redirection, which keeps the partial copy until the new one is complete |
| An operator's assignment | A pin per partition, and for all partitions from before version 4 | A flag on the balancer's own reassignments, which protects only running ones |
| A change of directory | Two reassignments | A local copy: a second log per replica, with its own recovery and an exchange that the leader does not see |
| Shard's fair share | The mean of its index, if higher | The mean of all shards. A partition has the same index on all brokers, so no move changes an index's total |

The cost constants are estimates from the CPU figures in `docs/reference/performance.md`; they were not fitted. Ring positions are still derived from the IDs.

## Load in a model

60 brokers of four shards, 6,000 partitions, three seeds each (`LoadedCluster`). Cells give the busiest shard over the mean of all shards.

| Partition loads | Placed | Leader changes alone | With replica moves | Copies |
|---|---|---|---|---|
| Equal | 1.11 | 1.05 | 1.05 | 0 |
| Log-normal, sigma 0.5 | 1.21 to 1.25 | 1.07 to 1.08 | 1.05 to 1.06 | 3 to 7 |
| Log-normal, sigma 1 | 1.57 to 1.76 | 1.15 to 1.42 | 1.085 to 1.099 | 40 to 120 |

The first version copied only replicas above 2% of a shard, and only down to the ratio that starts a plan. It ended at 1.12 to 1.32, and noise started a new plan after 12 minutes.

## Time of a plan

`PlannerBenchmark`: 150 brokers of eight shards and 200,000 partitions, three runs each, in ms, on three cores of a busy machine. The first plan of a JVM took 1,195.

| Plan | First version | Now |
|---|---|---|
| Nothing to do | 710 to 790 | 237 to 306 |
| Load, from 1.72 to 1.08 | 1,396 to 1,478 | 741 to 839 |
| Drain | 563 to 706 | 301 to 408 |
| 3 new brokers | 988 to 1,143 | 537 to 685 |
| 30 new brokers | 10,127 to 10,697 | 906 to 1,071 |

The changes were made together: partitions stay in their order in memory, a plan ends at 10,000 moves, and a source remembers the racks that its replicas cannot enter.

## Latency

A single handover is not what exceeded 50 ms. With three brokers and the generator on three cores, at 3,000 messages/s, 4 to 12 preferred elections per second raised the p99 of a second
from 9 ms to between 13 and 49. The cause was the rate of whole moves: a limit of four *concurrent* moves lets small partitions move at 35 per second, each with a tail join,
several metadata changes and often a handover, in code that is not yet compiled. `StartPacer` limits the starts instead.

A drain of about 130 replicas from one of four brokers, with all nodes and the generator on three cores of a busy machine, at 3,000 messages/s:

| Starts | Drain, s | Delivery p99 of the worst second, ms |
|---|---|---|
| Not paced | 4 | 184 |
| Paced, two runs | 26; 26 | 53; 178 |
| Paced, with the ahead-of-time cache | 26 | 55, in the first second; then at most 42 |

The 178 ms was the drain's first second, and the next seconds had up to 69. That run had 21 to 38 ms before the drain, and a run without a drain had 13 to 38. Only the last row had the cache, and its machine was less busy.
So the pace ends the seconds above 100 ms, but the first move of a cold cluster can still exceed 50 ms. Its cost was not profiled.

## Real processes

One run of `bench run` with five brokers of two shards, 48 partitions and 5,000 keyed messages/s, on the same three cores, before the starts were paced. No record was lost or duplicated.

| Event | Result | Delivery p99 of the worst second, ms |
|---|---|---|
| The balancer is turned on, with the busiest shard at 116% | 4 handovers, then 102%, and no move for 50 s | 58, against 15 to 23 before |
| A fifth broker | 30 replicas in 17 s, then 8 handovers | 153 |
| A drain | 30 replicas in 9 s, then 103%, and no move for 43 s | 165 |

The percentages are the balancer's own estimate. One partition that took 20,000 records/s for 70 s on three brokers caused no move.

A report of 4,000 idle leaders took 3.4 ms of a broker's CPU, or 0.03% of a core at the default interval: 40 s with 200 reports took 1,406 ms, and 723 ms without any.

## Found by the simulator

- A report measured a log by reading its batches, which a stopping broker had released.
- Between the two halves of a directory move, a drain or a cancellation treated two replicas as the partition's size, and the third was never added. The record now holds the replication factor.

## What remains

- A move to another directory needs a spare replica or broker, and copies from the peers.
- Making room moves smaller replicas out of one directory. It does not search all packings.
- Load history, weights and rest times start again with each controller.
