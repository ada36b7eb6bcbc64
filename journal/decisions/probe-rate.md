# The rate of peer probes

## Problem

Probes every 15 ms were three quarters of an idle broker's CPU time and most of its packets. [A lower rate while idle](metadata-at-scale.md#idle-cpu) missed pauses and packet loss.

## Decision

A verdict needs several late probes on most of a broker's links, but the first sign can come from any of its links in either direction, or from its own timer. So a broker sends two probes with each
50 ms tick, and at least one per link in three ticks. One late probe or timer starts the full rate for 2.5 s. The probes then carry a flag, which gives the peers the full rate too: only they can
measure this broker's pauses. They do not pass it on. A peer of 0.3.0 always causes the full rate.

| Rejected, by reasoning | Why |
|---|---|
| The full rate only with client traffic | An idle cluster would detect less, and a busy one would save nothing |
| Replication's round trips as evidence | They are pipelined, so a lost packet does not show as a timeout, and idle links have none |

## Detection

Simulated seconds until the demotion, as median and maximum of 40 seeds. With 3% loss on all brokers, no version demoted one within 12 s.

| Fault | Brokers | Always 15 ms | Low rate, then 15 ms | Low rate, then 8 ms for the first 2.5 s (chosen) |
|---|---|---|---|---|
| 3% loss | 3 | 2.9; 4.3 | 3.3; 6.6 | 2.8; 4.7 |
| | 9 | 3.0; 3.8 | 3.4; 5.0 | 2.8; 4.8 |
| 40 ms delay | 9 | 1.4; 1.6 | 1.5; 1.6 | 1.5; 1.6 |
| A pause of 100 ms per second | 9 | 4.2; 4.3 | 4.2; 5.3 | 4.2; 5.3 |
| All links cut | 9 | 1.3; 1.4 | 1.3; 1.4 | 1.3; 1.4 |
| One link cut | 9 | 1.3; 1.4 | 1.4; 1.5 | 1.4; 1.5 |

The medians are within 0.2 s, and the worst cases of loss and pauses are up to 1 s later. The middle version failed the loss case of `ImpairmentTest`. A first one also counted a probe's wait from the tick
after it, and failed a case of cut links. The test is unchanged.

## Cost

Nine idle brokers with 300 replicas each, one shard and no optimizing compiler, on cores that other work saturated. One run per row, with three samples of 5 s.

| Version | Percent of a core | Of which the control thread | TCP segments sent per second, at an MTU of 1,500 |
|---|---|---|---|
| Before | 8.5 to 9.1 | 6.8 to 7.5 | 840 to 870 |
| Now | 3.8 to 4.1 | 2.1 to 2.3 | 310 to 320 |
| Now, in a run with more contention for the cores | 7.0 to 8.5 | 5.5 to 7.0 | 720 to 1,000 |

**The target of 2% is missed.** The control thread still wakes 110 times per second, and the shard 95 times for its ticks (1.2%). By count, the padded probes are about half of the remaining segments.
Where delays of 20 ms are common, as on the [overloaded fleet](where-the-time-goes.md), the rate stays high and nothing is saved. The main job was not measured.

An idle broker with 300 replicas uses 3.9% of a core without the optimizing compiler, or 8% while its peer probes are late.
