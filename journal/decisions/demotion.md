# One demotion rule

## Problem

On 12 hosts that lost CPU time, brokers were demoted 29 times in 14 minutes, and the leaderships piled up on seven of them. New topics did not reach three in-sync replicas, because a demoted broker could not join an ISR. The detector had grown a rule for each earlier wrong demotion: sustained and recurring delays, maxima, a starvation memory, early restoration, and two classes that inferred load from the effect of a demotion. Four known issues remained.

Quorum commit removes the reason for most of it. A slow follower delays no commit, so only leaderships need to move.

## Rule

[Broker health](../../docs/broker-health.md#a-slow-broker) has it. The starting point was: a share of 5% of 10 s above 25 ms, one token per ten brokers, receivers below 125% of their preferred leader count and 70% event loop load, and 60 s to recover.

| Starting point | Built | Reason |
|---|---|---|
| The share of time in which a probe is overdue | A late probe counts from the previous response | With 60 peers, a link has a probe every 180 ms. A constant delay of 40 ms would show as 11%, and a pause would lose its first 90 ms |
| 5% | 3%, without the longest probe | One pause of 500 ms would take a token. At 5%, a loss of 3% needs a fourth lost packet on most links |
| No comparison, apart from the receivers | Four times the median of the other links, for 1 s | A cluster whose hosts all lose 10% would spend every token at once |
| The whole window counts | Only while a probe was late in the last 2.5 s | Otherwise the exemption for a bulk load must outlast the window, and a fault right after it waits 10 s |
| Tokens alone handle load | A broker with twice the median traffic is exempt from `slow_network` | With tokens alone, each bulk load costs a demotion, and then a real fault waits up to 10 minutes. Probes cannot tell the two apart |
| One token at least | Two | With one, any demotion leaves a cluster of up to 19 brokers without protection for 10 minutes |
| 125% of the preferred leader count | No count | With every partition on 1:2:3, the followers prefer none, and nothing would move in an idle cluster |
| 70% event loop load | 85% of the process's cores, including the estimated cost of the moves | Shards share threads until they are busy, so a loop's load says nothing about spare capacity |
| 60 s to recover | 20 s, doubling | As before. The tokens already bound the rate |

The exemption has a floor of 10 MB/s. Without it, a lossy broker that leads the only busy partition would never be demoted. Below the floor, a saturated slow link is demoted, at most twice in 10 minutes.

Remembering the highest traffic that any broker has carried without delay was considered instead of the median. A load that starts together with a fault would then be exempt for ever.

The scheduling delay only named the cause. A paused process sends no probes, so the asymmetry of its links names it too, and the 25 ms timer on each event loop is gone.

## Cost

- Pauses of 100 ms every 1.5 s need four pauses instead of three.
- A third slow broker within 10 minutes keeps its leaderships in a cluster of up to 29.
- The limit of 20 ms is absolute. A cluster whose round trips are all longer must raise it.
- Two brokers are not compared. Both are in every commit, so a move gains nothing.
- With `commit.rule=all`, a slow follower stays until it lags.

## Failed links

The choice of a leader compared only the conditions of single replicas, and at most a third of the brokers are demoted. Now a member that reaches k healthy disks precedes one that does not, once a link has been down for 600 ms. Without a failed link all members have the same count, so nothing else changes.

A degraded replica can win that way. It then needs its unreachable peer in the ISR, so a degraded leader no longer precedes an unreachable follower there.
