# Wrong demotions, and the latency after a right one

[Peer health](peer-health.md) describes the first version. It had unit tests, one run per fault on an overloaded cluster, and no
simulation with clients.

## Wrong demotions

The simulator's `SLOW_NETWORK` scenario slows one broker or all of them. Of its first 200 seeds, about half of them uniform, 19 demoted a
broker that was no slower than the others. The unit tests had passed because their brokers start together.

| Cause | Example | Change |
|---|---|---|
| Each broker's 500 ms buckets have their own phase, and a link takes the worse of its ends. When a shared delay begins, the first report raises all links of one broker; when it ends, the last one does | 152 ms against 71 ms, with 152 ms on every link | The broker's lasting delay must stand out from the others' *maxima* |
| Peaks stay in the 6 s window after a shared loss has ended, and leave it at different times | Peaks of 200 ms against 0 ms, 5 s after the fault | A recurring delay needs a peak in the last 2 s |
| The others cannot take the load. Seen once on three machines with 6,000 busy replicas and no fault | 32 ms against 7 ms, with loops at 55 to 83%. The p99 rose from 0.3 s to 6 s | No demotion below 100 ms if the others would become 85% busy |

The stricter comparison applies only to the demotion. If it also counted as health, one spike on the others would restore a broker that is
still slow. The third change has a cost: three brokers that are 57% busy now tolerate one with 40 ms of delay. It has a unit test, and
was not rerun on those machines.

| `--scenario SLOW_NETWORK` | Wrong demotions | Outliers not demoted within 5 s |
|---|---|---|
| Before | 19 of 200 seeds | 0 |
| The first two changes | 0 of 494 uniform seeds | 1 of 506: a loss of 4% hit one link too rarely |
| And a probe every 15 ms instead of 25 ms | 0 of 510 | 0 of 490 |

The cap on a broker's probes stays at about 330 per second, so only brokers with up to seven peers send more. The CPU cost was not measured.
Loss is random, so neither column can be proved to be zero. The weakest case is a shared loss on three brokers, which have one link to compare with.

## A saturated link

With a link limited to 40 Mbit/s, the demoted broker kept following at about 48 Mbit/s. It missed heartbeats and was fenced, and one
consumer got nothing from its former partitions for 30 s, its request timeout. No packets were captured; the likely cause is TCP's
backoff on the last Fetch response.

| Option | Verdict |
|---|---|
| Peers close their consumers' connections at a demotion, as for a silent broker | Not built. Every demotion would cost each consumer a reconnection to every broker |
| Pace the demoted follower | Not built. It needs the link's capacity, and the follower would never catch up |
| **Do not follow while other replicas fill the ISR**, as with a degraded disk | The p99 from 5 s on fell from 28,180 ms to under 40 ms |

An idle link looks healthy, so the broker is restored, follows, and is demoted again. In the one case seen that took 1.2 s and no client
noticed, since the substitutes keep their slots for 10 s. Without substitutes, as on three brokers, the broker keeps following.
