# Quorum commit on the broker

## Problem

The [first commit rule](commit-rule.md) hid a stalled disk, but each commit waited until every ISR member had received the data. A paused
follower delayed its partitions by the pause or by the lag timeout, and without a controller one failed follower stopped reads and writes.

**A commit now needs k durable copies and no other member. That is the default.** It cuts the p99 of a pausing broker's followed partitions from about
300 ms to that of partitions without a replica on it. The price is a second controller commit per failover, and an outage after two simultaneous failures.

## Options

| Option | Verdict |
|---|---|
| k durable copies, and an election by position | Chosen |
| A short wait for the last member, or an exclusion in the log | Not built. The controller cannot know the outcome, so both need the same election and have the same outages |
| A faster ISR shrink | Not built. Each pause still costs a timeout and a controller commit, and it needs a controller |
| The wait for every member | Kept as `commit.rule=all` |

## Measurements

```sh
bin/runflat bench run --brokers 6 --broker-cores 1 --controllers 1 --cpus 22-31 --partitions 300 --rate 15000 --groups 1 \
  --warm-up 20s --duration 40s --topic-property commit.rule=quorum \
  --fault long-pauses,node=1,at=2s,for=8s --fault short-pauses,node=2,at=13s,for=6s \
  --fault pause,node=3,at=23s,for=3s --fault kill,node=4,at=33s,for=3s
```

The rules alternated. Other work shared the disk and the caches, and the generator's threads waited for a CPU a quarter of the time. No run had a violation.
The second pair has the [demotion rule](../../docs/internals/broker-health.md) that leaves a slow broker in its ISRs. Cells give the end-to-end p99 in ms of the first and the second pair.

| Fault | Partitions | `quorum` | `all` |
|---|---|---|---|
| None | All | 19, 17 | 20, 38 |
| Pauses of 140 to 410 ms | Followed by that broker | 76, **33** | 287, 311 |
| | Not on it | 74, 34 | 159, 60 |
| Pauses of 100 to 200 ms | Followed | 42, **39** | 189, 260 |
| | Not on it | 42, 38 | 143, 68 |
| One pause of 3 s | Followed | 109, **38** | 285, 270 |
| | Not on it | 98, 35 | 243, 97 |
| A crash | Led | 831, 305 | 244, 442 |
| | Led: longest produce gap | 251, 492 | 299, 672 |

**On these brokers, the target of 30 ms is missed by 3 to 9 ms.** Followed partitions are no longer slower than those without a replica on the broker, so the rest is not the
commit rule. Each window also contains that broker's leaderships moving away, on brokers of one core. The p99 of 831 ms did not recur in the later runs and is not explained.

Three brokers of two cores **meet that target**. One run each had the same load, both kinds of pauses on broker 1 in a row, and then the cluster's first crash:

| Fault | Figure in ms | `quorum` | `all` |
|---|---|---|---|
| None | p99 | 14 | 12 |
| Pauses of 140 to 410 ms | p99 of followed partitions | **18** | 285 |
| Pauses of 100 to 200 ms | The same | **15** | 319 |
| A crash | The same | 41 | 106 |
| | Longest produce gap of led partitions | 410 | 248 |

A leader and one of its followers were killed together and started 4 s later, with `--partitions 60 --replica-assignment 1:2:3,4:5:6 --rate 5000
--fault kill,node=1+2,at=2s,for=4s`. In one run each, the longest produce gap was **7.7 s with `quorum`**, which waited for their return, and **0.8 s with `all`**, which used substitutes.
Neither lost a record. The default favors the single pause, which is the far more common fault, and a rack's failure takes only one replica of a partition.

Packet loss was not measured, because the kernel had no `netem`.

### A leader's crash

**The target of 300 ms is missed by `quorum`.** `all` missed it in one of the three runs above. On brokers of one core, eleven further crashes under `quorum` had longest gaps of 266 to 602 ms. A cluster's first one was
always its slowest. Temporary log lines gave these times in ms, from the controller's decision to fence:

| Variant | Crash | Followers are fenced | Leaders are elected | Markers commit | Longest gap |
|---|---|---|---|---|---|
| Default | First | 100 to 127 | 264 to 288 | 342 to 381 | 590 |
| No substitutes | First | 96 to 113 | 252 to 267 | 310 to 330 | 475 |
| | Second | 26 to 38 | 90 to 110 | 135 to 170 | 399 |
| A failover in the training run | First | 122 to 137 | 234 to 260 | 301 to 332 | 414 |
| | Second | 52 to 63 | 118 to 137 | 170 to 207 | 403 |

- Substitutes are not the cause.
- The ahead-of-time cache had none of the election's lambdas, since its training had only handovers. With a failover in it, the first election took about 110 ms instead of 155 to
  165, in one run. That change is kept.
- The Java client asks for metadata about every 100 ms meanwhile, and more rarely after equal responses, so its gap exceeds the broker's by 80 to 230 ms.
- Holding Metadata responses during an election was not built. It would save up to one such interval, but delay the responses of healthy partitions on that connection.
- The [high watermark lease](read-barrier.md) adds 34 ms before the marker commits. After a quorum election that wait could start at the election, which is not built.

## What assumed that every member has the high watermark

| Area | Decision |
|---|---|
| Confirmations and the read lease | The members that a commit needs. During a reassignment those must be targets: otherwise the leader and a dropped replica confirm a read after the others have elected a leader. Only a model with four brokers shows that |
| Handover | Commits wait for the target from before the proposal. With a plain check of its position, the slower follower is never at the high watermark under load. A target that has timed out holds nothing up |
| Log start | Still needs every member. The plan was k members and then one lease for the others, but the controller keeps renewing the lease of a member that lags (`no-member-start-wait`). The metadata bounds a client's wait as before, and elections need no rule for log starts |
| Follower reads | A new lease no longer proves that a follower is current. No consumer is sent to one that lags by over 50 ms |
| Skips | A member can now need offsets that it cannot get: its directory is full, or the leader has compacted or lacks them. It could neither skip nor leave an ISR of k members, so it now leaves even then. A full follower also kept its rejected batch size, and did not subscribe again |
| A member below the log start | It gets a snapshot, like any follower |
| Memory | Unchanged. Nothing is pinned for a member that lags, and credit bounds what is queued for it |
| Purges, retention, coordinators, retry announcements, forwarding | Unchanged. They ask every replica, use only committed data, or address the whole ISR |

## The lag timeout

The plan was one fixed timeout of 1 s and no readmission delay. These runs of the replication tests' simulated cluster disagree. Each has 6,000 appends in 60 s, and a
controller that accepts every proposal. Its program is in `experiments/lag-timeouts`.

| Variant | The leader's link delay rises to 1.2 s, `quorum`: acknowledged, ISR changes | A follower pauses for 0.7 of every 2 s, `all`: p90 and p99 in ms, ISR changes |
|---|---|---|
| **Adaptive, with the doubling delay** | 3,679, 0 | 10, 210, 14 |
| Fixed at 250 ms, or 1 s under `quorum` | 2,234, 74 | 10, 190, 14 |
| Adaptive, no delay | 3,679, 0 | 90, 270, 60 |
| Fixed at 1 s, no delay | 2,977, 100 | 520, 700, 0 |

Both fixed variants also shrink the ISR during a healthy transfer of fragments. So the adaptive term stays for both rules, and the doubling delay for `all`.
Under `quorum`, a member is removed 750 ms later, which is the planned 1 s on a normal link, and is readmitted at once. There the pauses cost no latency and no ISR change.

The longer timeout first let one of two silent followers be removed a tick before the other. A removal now counts only the members that are in sync.
