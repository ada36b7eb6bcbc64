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
| The same on further seeds, with the load rule | 1 of 1,013 | 0 of 987 |
| And peaks must be six times the others' highest mean (`ad6d62c`) | 0 of those 1,013, and 0 of 779 new ones | 0 of 1,708 |

The last wrong demotions had a shared delay and a shared loss. A round trip of 100 ms leaves five probes per bucket, so the other link had
no peak yet. The cost of the change: pauses and loss are not detected while the others' mean delay is 50 ms or more, and later from about 15 ms.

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

An idle link looks healthy, so the broker is restored, follows, and is demoted again. In the two cases seen that took 1.2 s and no client
noticed, since the substitutes keep their slots for 10 s. Without substitutes, as on three brokers, the broker keeps following.

## Measurements

All ran on AMD EPYC virtual machines whose speed varies, with `--payload json --skip-read-back --controllers 1`. Every run passed its
checks, and no send failed. Latencies are end-to-end p99 in ms. *Before* is `87e436f`, and *after* is `9aa9d4f` or a working tree just before it.

### No fault

```sh
bin/runflat bench run --controllers 1 --payload json --skip-read-back --partitions 300 --groups 1 --group-members 2 --warm-up 30s \
  --rate 75000 --duration 1800s --topic-property retention.ms=15000 --topic-property segment.ms=5000
```

The overload runs had `--rate 150000 --duration 300s`, `retention.ms=100000` and `segment.ms=10000`. Three brokers shared 8 cores with the generator.

| Load | Build | Demotions | Note |
|---|---|---|---|
| 75,000/s for 30 minutes | Before | 0 | p99 of 162 ms, with the machine about 87% busy |
| 150,000/s for 5 minutes, twice | After | 0 | Backlogs of 47 and 77 s. The first run lacked the probe and load changes, and did not sustain the rate |
| 3 and 6 brokers under `taskset -c 0,1`, 20,000/s for 80 s | Before | 0 | Backlogs above 80 s |
| The same at 2,000/s for 90 s | After | 0 | p99 of 202 and 757 ms |
| `SubstituteIT` and `ReassignmentIT` on 2 cores, without their former opt-out | After | 0 in the logs of the last two runs | 4 of 4 runs passed |

On one busy machine the rule against common CPU starvation may hide other causes, so these runs say less than separate machines would.

### One machine

```sh
bin/runflat bench run --controllers 1 --payload json --skip-read-back --brokers 6 --partitions 120 --rate 10000 --warm-up 25s --duration 70s \
  --fault slow-cpu,node=1,at=5s,for=15s --window cpu-late,node=1,at=10s,for=10s \
  --fault short-pauses,node=2,at=52s,for=15s --window pauses-late,node=2,at=57s,for=10s
```

Cells give the worst partition class from 5 s after the start of the fault, for each run on 8 cores. The demotion took 1.4 to 2.0 s.

| Brokers | Build | `slow-cpu` | `short-pauses` |
|---|---|---|---|
| 3 | After | 23, 14, 23 | 13, 45, 12 |
| 6 | After | 28, 31, 47 | **51**, 24, 42 |
| 6 | `ad6d62c` | 23 | 37 |
| 6 | Before | 32, 17 | 28, 20 |

Six brokers overload this machine: the seconds between the faults were as slow, up to 66 ms. The builds did not alternate, and their CPU
per message was the same, so the higher figures after the change are unexplained.

### Separate machines

Six brokers of 3 cores in three racks, and a machine of 6 cores for the controller and `bench run --bootstrap-server … --partitions 120
--rate 12000 --warm-up 30s`. Each fault lasted 20 s. The network faults began 1 to 2 s ahead of their windows, so their p99 counts from 6 to 7 s.
Without a fault, the median second had a p99 of 30 to 40 ms. The earlier misses at 20,000 records per second on 2 cores were not rerun.

| Fault | Demoted after | p99 from 5 s on, replicated / other partitions | Before | p99 of the first 5 s, led partitions |
|---|---|---|---|---|
| 40 ms of delay | About 2 s | 28 / 28, 31 / 32 | With 3% loss: 28 / 27 | 380, 884 |
| 3% loss | 2.4 to 3.2 s | 29 / 28, 30 / 30 | | 411, 794 |
| 40 Mbit/s | 1.3 to 2.4 s | 38 / 35, 31 / 30, 33 / 35 | **28,180** / 39 | 3,424, 2,228, 4,620 |
| Running for a fifth of the time | About 2 s | 33 / 34, 31 / 31 | 28 / 29 | 374, 187 |
| Pauses of 100 to 200 ms | 2.1 to 2.5 s | 31 / 30, 31 / 31, 31 / 31 | 36 / 44 | 205, 214, 198 |

In two of the three bandwidth runs, the last delayed records arrived almost 6 s after the start. In the same two, the broker also became
`unreachable_peers`, whose healthy period is only 3 s, so it was restored and demoted once more during the fault.

### Two stalled disks

```sh
bin/runflat bench run --controllers 1 --payload json --skip-read-back --brokers 6 --partitions 120 --rate 10000 --warm-up 25s --duration 50s \
  --replica-assignment 1:2:3,1:4:5,4:5:6,4:2:3,5:6:1,6:1:4 --fault stall,node=2+3,at=3s,for=2s,every=22s
```

On 8 cores, the partitions that could still commit had 120, 66 and 56 ms in the stalls, and 45, 63 and 133 ms in the recoveries. The others had 2.2 to 2.3 s.
