# One demotion rule

## Problem

On 12 hosts that lost CPU time, brokers were demoted 29 times in 14 minutes, and the leaderships piled up on seven of them. New topics did not reach three in-sync replicas, because a demoted broker could not join an ISR. The detector had grown a rule for each earlier wrong demotion: sustained and recurring delays, maxima, a starvation memory, early restoration, and two classes that inferred load from the effect of a demotion. Four known issues remained.

Quorum commit removes the reason for most of it. A slow follower delays no commit, so only leaderships need to move.

## Rule

[Broker health](../../docs/internals/broker-health.md#a-slow-broker) has it. The starting point was: a share of 5% of 10 s above 25 ms, one token per ten brokers, receivers below 125% of their preferred leader count and 70% event loop load, and 60 s to recover.

| Starting point | Built | Reason |
|---|---|---|
| The share of time in which a probe is overdue | A late probe counts from the previous response | With 60 peers, a link has a probe every 180 ms. A constant delay of 40 ms would show as 11%, and a pause would lose its first 90 ms |
| 5% | 3%, without the longest probe | One pause of 500 ms would take a token. At 5%, a loss of 3% needs a fourth lost packet on most links |
| No comparison, apart from the receivers | Four times the median of the other links, for 1 s | A cluster whose hosts all lose 10% would spend every token at once |
| The whole window counts | Only while a probe was late in the last 2.5 s | Otherwise the exemption for a bulk load must outlast the window, and a fault right after it waits 10 s |
| Tokens alone handle load | A broker with twice the median traffic is exempt from `slow_network` | With tokens alone, each bulk load costs a demotion, and then a real fault waits up to 10 minutes. Probes cannot tell the two apart |
| One token at least | Two | With one, any demotion leaves a cluster of up to 19 brokers without protection for 10 minutes |
| 125% of the preferred leader count | No count | With every partition on 1:2:3, the followers prefer none, and nothing would move in an idle cluster |
| 70% event loop load | 85% of the process's cores, without background work, and with the estimated cost of the moves | Shards share threads until they are busy, so one loop's load says nothing about spare capacity |
| 60 s to recover | 20 s, doubling | As before. The tokens already bound the rate |

The exemption has a floor of 10 MB/s. Without it, a lossy broker that leads the only busy partition would never be demoted. Below the floor, a saturated slow link is demoted, at most twice in 10 minutes.

Remembering the highest traffic that any broker has carried without delay was considered instead of the median. A load that starts together with a fault would then be exempt for ever.

The scheduling delay only named the cause. A paused process sends no probes, so the asymmetry of its links names it too, and the 25 ms timer on each event loop is gone. `Ticker`, `SocketPollTracker` and the loop metrics now share one `LoopDelaySampler`. `DelayProbe` keeps its timer, because the background budget needs a sample every 8 ms during appends.

## Measurements

```sh
bin/runflat bench run --controllers 1 --payload json --skip-read-back --groups 1 --brokers 6 --broker-cores 1 --cpus 22-31 --partitions 120 \
  --rate 6000 --warm-up 14s --duration 20s --fault slow-cpu,node=1,at=1s,for=18s --window late,node=1,at=9s,for=10s
```

Each row is one run, and passed its checks. The runs below 6,000 messages/s shared five busy CPUs, without pinning. *Moved* is the end of the last second whose p99 showed the fault.

| Fault of one broker | Messages/s | Load of a receiver | Moved after, s |
|---|---|---|---|
| `long-pauses` | 6,000 | Process CPU below 80%, a round every 4 s | 11 |
| `slow-cpu` | 6,000 | Process CPU below 85%, a round every 2 s | 6. The first round moved none of 23 partitions |
| `slow-cpu` | 6,000 | At most twice the shards' CPU time | 3, in the first round |
| `jitter` | 6,000 | The same | 5, in the first round |
| `short-pauses` | 600 | The same | 4 |
| `long-pauses` | 600 | The same | 6 |

The process's CPU time was the wrong measure: receivers with a p99 of 12 ms counted as full. They had one core and had run for 20 s, so the likely cause is compilation; it was not profiled. Compaction would look the same, and would not end. The factor of two is an estimate.

| Fault | Before | After |
|---|---|---|
| `jitter` on all six for 58 s, 300 messages/s | No demotion | No demotion, and none at 6,000 messages/s for 18 s |
| `long-pauses`, `short-pauses` and `slow-cpu` on all six, about 20 s each | Not run | No demotion |
| `jitter` on four brokers in turn, 18 s each | 4 demotions, each with ISR removals and substitutes | 2 demotions, no ISR removal. The other two brokers kept their leaderships |
| 3% loss on one of three idle brokers, in network namespaces | Not run | Moved after 2.9 s, twice. With the loss then on all links, it was restored, and a new topic had three ISR members |
| `--scenario SLOW_NETWORK`, 400 seeds | Not run | All 214 outliers moved within 5 s, and 186 uniform faults demoted none |

Even jitter did not reproduce the original rotation, so only the moving fault shows a difference. A network delay was tested only in the simulator, because the kernel had no `netem`. The exemption for a bulk load has unit tests only.

## Cost

- Pauses of 100 ms every 1.5 s need four pauses instead of three.
- A third slow broker within 10 minutes keeps its leaderships in a cluster of up to 29.
- The limit of 20 ms is absolute. A cluster whose round trips are all longer must raise it.
- Two brokers are not compared. Both are in every commit, so a move gains nothing.
- With `commit.rule=all`, a slow follower stays until it lags.

## Tokens on a large cluster

[On 60 brokers](where-the-time-goes.md#larger-machines), all six tokens went to brokers that were late for 3 to 8% of the window while the load rose. Brokers whose hosts took half of their cores came later, and kept their leaderships.

| Option | Result |
|---|---|
| A broker that is twice as late takes over a token | Rejected by two existing tests. A demotion ends the holder's delay before its window fills, so a delay that moves with the leaderships looks twice as bad on the next broker, and rotates |
| The tokens beyond the second need a late time of a quarter of the window | Built. Clusters of up to 29 brokers are unchanged. A third slight outlier of a larger one now keeps its leaderships, which are a small share of the records |

The gain in latency is not measured: the next fleet had other hosts, of which a quarter lost over 2.5 cores, and no rule that demotes a tenth can help there.

That run showed another cause. Five brokers had 31 to 47 replicas instead of 300, because placement had skipped them while they were demoted, and the topics were created then. The balancer did not repair it, since it waits for 30 s
without a change of health. This probably also explains part of the 13 brokers without leaderships in the earlier runs. A slow broker now gets its share of a new topic, and leads it after its recovery.

## The slowest brokers instead of the first

The reserve failed too. In the next two runs on 60 brokers, all six tokens went while the load rose or a backlog was written, and about 300 times another outlier kept its leaderships. One of those, whose host took 3.8 cores, had a median commit of 320 ms, and set the p99 of the whole run at 3 s.
A token did two jobs: it bounded the pile-up, and by lasting 10 minutes it bounded the rotation. They now have separate rules, which replace the tokens.

| Job | Rule | Why not simpler |
|---|---|---|
| Pile-up | Two brokers are demoted at once, or a tenth if their mean delay is 20 ms | Without that floor, six slight outliers would always be demoted, and each adds a quarter to its peers' load |
| The slowest first | At the limit, twice the delay replaces a demoted broker | A new delay is estimated from its rate of growth. Compared by the window, the next broker always looked worse, which sank the earlier attempt |
| A broker that is slow only as a leader | A demoted broker's delay decays with a half-life of 3 s, which doubles when the delay returns with the leaderships | Such brokers would otherwise replace each other every few seconds |
| A delay that follows the leaderships | Within 10 s of a handover, a receiver is demoted only once per slow broker in 10 minutes, and its own receivers are not | With no demotion, a receiver's own fault would stay |
| A busy network | Late time is multiplied by the late probes' round trip | In the replay, the median link was late for 11 to 17% of the time, and the worst broker's for only 60 to 70%, like those of several others |
| Slow neighbors | A link counts only for its slower end | The first test on 60 brokers demoted a healthy one between three slow ones |

A leader's commit latency was the other candidate for the signal. It also rises with its followers' and its own disk, and a demoted broker has none, so it could not show a recovery. It was not built.

### Simulated

Sixty brokers with four leaderships each ran the controller and the probes for 300 s. Each broker became slow at random for 10 to 50 s: on average two were paused for 70% of the time, and six for 10%. Cells are three seeds.

| Version | Leaderships on the severely slow brokers, % | Of 17 or 18 such faults, those that kept leaderships | Median time to move, s | Demotions | Most leaderships on one broker |
|---|---|---|---|---|---|
| No demotion, computed | 3.3, 2.9, 2.5 | All | | 0 | 4 |
| Tokens | 2.0, 2.2, 1.5 | 11, 11, 11 | 5.5, 5, 5 | 10, 9, 11 | 8, 8, 7 |
| Without the floor and the round trips | 0.35, 0.25, 0.36 | 1, 0, 0 | 3, 3, 3 | 48, 68, 57 | 10, 10, 10 |
| **Now** | 0.35, 0.23, 0.22 | 1, 0, 0 | 3, 3, 3 | 41, 54, 48 | 9, 10, 10 |

`SlowBrokerSelectionTest` has a case for each rule. Two limits of the new tests were first guessed too low, and are now derived: brokers that are slow only as leaders still replaced each other five times in their third and fourth minute, and
where every link is late, a round trip of 11 times the usual one needs 3 s more.

### Real processes

```sh
bin/runflat bench run --controllers 1 --payload json --skip-read-back --groups 1 --brokers 6 --broker-cores 1 --cpus 22-31 --partitions 120 --rate 6000 --warm-up 14s --duration 50s \
  --fault slow-cpu,node=1,at=1s,for=12s --fault slow-cpu,node=4,at=13s,for=12s --fault slow-cpu,node=2,at=25s,for=12s --fault slow-cpu,node=5,at=37s,for=12s
```

Cells are the seconds whose p99 was above 50 ms, in one run each. Nearly all others had 8 to 18 ms.

| Version | First fault | Second | Third | Fourth |
|---|---|---|---|---|
| Tokens | 4 | 3 | 12 | 12 |
| Without the floor and the round trips | 3 | 3 | 4 | 3 |
| **Now** | 3 | 3 | 3 | 3 |

### Cost

- There are more demotions, and the balancer waits for 30 s without one.
- A receiver's own fault waits if its slow peer has already caused a demotion: until that peer is restored, and for 10 minutes at most.
- Until every broker reports round trips, as in an upgrade from 0.4.0, hardly any delay reaches the floor, so two brokers are demoted at most.

## Failed links

The choice of a leader compared only the conditions of single replicas, and at most a third of the brokers are demoted. Now a member that reaches k healthy disks precedes one that does not, once a link has been down for 600 ms. Without a failed link all members have the same count, so nothing else changes.

A degraded replica can win that way. It then needs its unreachable peer in the ISR, so a degraded leader no longer precedes an unreachable follower there.

On real processes, a partition on [4, 2, 3] committed again within 3 s of a split of six brokers into halves. With the link 1-3 down and broker 2's disk stalled, the longest acknowledgment took 1.2 s.
