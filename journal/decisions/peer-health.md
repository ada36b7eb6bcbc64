# Slow and unreachable brokers

On 60 brokers, one with 40 ms of delay and 3% loss stayed leader, and the p99 of its partitions rose from 104 to 876 ms. A leader that was
cut off from its peers only kept its partitions unwritable. Both sent their heartbeats, and the lag timeout grows with a follower's delay.

## What to measure

| Signal | Finds | Misses or confuses |
|---|---|---|
| The acknowledgment delay of replication | Bandwidth, CPU share | Idle links. Its peaks also come from one expensive client request, so only its mean is used |
| Pipelined probes | Delay, pauses | Loss: the next probe triggers a fast retransmission. Reasoned, not built |
| Probes with one in flight | The same, and loss as a 200 ms timeout | A full queue that lets small flows pass |
| Timer lateness | Pauses and starvation, also with two brokers | A loop that is busy with its own work, so its CPU time is subtracted |

The verdict is a field of the broker's record and a `ReplicaCondition`, so handovers, ISR rules and substitutes needed no change. The rule
that admitted a degraded disk only when needed became one rule for all conditions.

## Wrong demotions, and what changed

| Seen | Change |
|---|---|
| With 3% loss on all links, one broker's links reached three peaks first (simulated) | Its peaks must also exceed the others' latest single peak |
| On a machine with a load average of 117: 40 ms against 19 ms, while all had peaks of 190 ms | The margin is at least half of the others' peaks |
| With a round trip of 600 ms everywhere, empty buckets gave a median of 0 (simulated) | An empty bucket repeats the last mean |
| A virtual machine with peaks of 57 and 67 ms and no injected fault | The margin for peaks rose from 40 to 60 ms |
| Three and six brokers that shared two overloaded cores with their clients: 19 demotions in 90 s, each of whichever broker was slowest | No demotion while half of the brokers wait for a CPU. A scheduling delay counts only if the peers see it too |

## Slow demotions, and what changed

| Seen | Change | Demoted after |
|---|---|---|
| A starved broker counted its buckets in ticks, and a delay had to last 2 s | Buckets of real time, and 1.5 s | A fifth of the CPU: 3.0 s, then 2.0 s. Pauses: 3.0 s, then 2.4 s. Delay and loss: 2.3 s, then 1.7 s |
| A recovered broker held the only slot for its 20 s | It makes room after 3 s | |

[Slow brokers](slow-brokers.md) has the latencies. After the demotion, the backlog of the slow broker's consumers takes
another 3 to 4 s to drain, because their responses are still in its queue. The partitions that it does not hold were sometimes slower than
without a fault. The guess is the load of the substitutes; it was not traced.

## A broker that is cut off from the controllers

It named itself leader and answered `NOT_ENOUGH_REPLICAS`, which refreshes no metadata: all clients waited for the whole cut of 40 s.
Losing the lease cannot be the signal, since leaders must serve while no controller is up. The peers' probe answers tell the two apart.

The first version closed all client connections. That failed 44 of 100 simulations: franz-go retries a closed connection on the same
broker, and refreshes at most every 5 s. Partition requests now get `NOT_LEADER_OR_FOLLOWER`, and only the others close the connection.
Java and librdkafka clients then waited 0.1 to 3.4 s in two runs, and 1.6 to 4.1 s when the peers were cut off too. No send failed.

A simulation then showed a replaced leader that still had its lease and reported an outdated end offset. That query now waits for one round
trip to the followers, or for a lease that was granted later.
