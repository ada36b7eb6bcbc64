# Where the time goes on 60 brokers

## Question

One machine cannot show the main job: its brokers have 16 client connections instead of 120, and loopback costs no time. The last run at full size was of 0.2.0.
So, before choosing what to speed up: on 60 brokers at 1.5 M messages/s, how far is a record's latency from a bare relay's, which stage has the difference, and which machines are last?

## Method

Commit `51f54824` ran on 60 brokers of 4 cores in three racks, with 3 controllers and 30 load machines of 8 cores. They are virtual machines on shared hosts, and their traffic passes through tunnels that use their own cores.
The load was the main job: 1.5 M keyed messages/s on 6,000 partitions, 60 idempotent producers with `linger.ms=10`, three groups, three stalls of 2 s on one disk, and a cold replay with fetches of 64 KiB.
The backlog was 90 GiB instead of 200 GB, and the measured period 36 s. **It is one run.** `tools/sample-host` read each machine's scheduler, device and broker counters, and `tools/summarize-hosts` ranked them.
One broker's sample could not be retrieved. It was the one with the stalls.

All 184 M records were acknowledged, and no check failed; the logs were not read back. In the measured period, 98.6% of the offered rate was acknowledged.

## The table

Times are in ms. *Half*, *90%* and *last* rank the machines by the figure in that cell. The stages' figures are interpolated from histogram buckets.

| | Typical request: half | 90% | Last | Slowest 1%: half | 90% | Last |
|---|---|---|---|---|---|---|
| **Limit on idle machines**, counted | 10 | | | 15 | | |
| **Limit on these machines**: a bare relay, without linger or replay | 37 | 48 | 204 | 8,900 | 9,600 | 9,800 |
| **End to end** | 208 | 229 | 248 | 18,700 | 29,900 | 41,400 |
| The same in the second before the replay, pooled | 123 | | | 688 | | |
| Until acknowledged | 139 | 149 | 155 | 9,100 | 23,600 | 38,500 |
| 1. The generator sends | 0.2 | 0.2 | 0.2 | 6 | 10 | 11 |
| 2. Producer and network, both ways: the remainder | About 70 | | | | | |
| 3. The leader appends | 2.7 | 4.4 | 17 | 45 | 78 | 216 |
| 4. It commits | 63 | 86 | 341 | 234 | 407 | 9,400 |
| of which waiting to send | 2.8 | 3.0 | 3.2 | 31 | 50 | Over 10,000 |
| the round trip to a follower | 53 | 77 | 229 | 245 | 797 | 2,400 |
| a WAL write, within that trip | 4.8 | 9.4 | 24 | 46 | 158 | 509 |
| 5. It writes the acknowledgment | 2.4 | 3.9 | 14 | 60 | 128 | 5,900 |
| 6. The record waits for a Fetch | 36 | 59 | 136 | 230 | 365 | 500 |
| 7. The leader writes the response | 0.9 | 1.8 | 2.8 | 25 | 44 | 84 |

The counted limit is the linger, 5 ms on average and 10 at most, two round trips of 2 ms and one sync of 1 ms. The relay forwards each frame to two followers, waits for one, and returns three copies on the sender's connection.
It has no disk and no protocol. It ran for 17 s, three minutes before the main job. At half of the rate, its figures were 23 and 4,400 ms.

| Cores | Brokers: half | 90% | Load machines: half | The relay's brokers: half |
|---|---|---|---|---|
| Computing in the JVM, with its system calls | 1.37 | 1.44 | 4.03 | 0.76 |
| of which shards; disk threads; control | 0.90; 0.35; 0.06 | | | |
| Sending and receiving in the tunnels' two processes | 1.18 | 1.24 | 1.62 | 1.01 |
| Other kernel work, mostly for the tunnels: the remainder | 0.2 | | 0.7 | 0.2 |
| Taken by the host | 0.25 | 0.64 | 0.08 | 0.17 |
| Idle while waiting for the disk, which was 40% busy | 0.16 | 0.22 | | |
| Idle | 0.78 | 1.01 | 1.45 | 1.76 |
| Threads waiting for a core, on average: JVM; tunnels | 1.8; 2.7 | 2.2; 3.0 | 2.6; 3.7 | |
| MB/s sent; received | 188; 81 | 227; 95 | 53; 251 | 128 sent |
| Packets sent per second | 10,900 | 13,000 | 11,100 | 5,900 |

**A typical record spends about 15 of its 208 ms inside brokers.** The rest is queueing in the network and the clients. Shards wait for a core almost as long as they run.

## Why the last were last

- **Slower machines.** The two brokers whose commits had a p99 of seconds each lost 0.72 cores to the host, and sent less than the median broker. They led 106 and 107 partitions, like most.
- **Demotion is all or nothing.** Three other brokers led one partition each and were nearly idle, while some led 138. Slow brokers beyond that number keep their whole load.
- **A queue of seconds needs only a slow round trip.** The busiest partition of a topic gets 4 MB/s, and a producer has five batches of 128 KiB in flight for it. Above about 300 ms per acknowledgment, its two producers fall behind.
- **The replay did not yield.** It ran at 2.96 GB/s in total while the typical latency rose from 123 to 215 ms. The background budget allows half of the baseline delay, and the baseline was already that of an overload.
  Brokers read 86 MB/s from disk to serve 49.

## Other runs on these machines

Each had one producer per load machine, no replay, and 20 to 36 s. Figures are those of the median load machine.

| Messages/s | Cores that the host took from the median broker | p50 | p99 | Round trip to a follower, p50 | JVM cores |
|---|---|---|---|---|---|
| 1,500,000; a producer's thread was 88% busy | 0.44 | 143 | 23,700 | 38 | 1.29 |
| 750,000 | 0.69 | 84 | 1,150 | 29 | 1.21 |
| 750,000, minutes later | 0.3 | 57 | 356 | 22 | |

Half of the load saves only 6% of the JVM's time and 8% of the packets. Clients send their next request when the last one returns, so requests fill whatever the machines can carry. An idle broker sent 720 packets per second, mostly probes.

**Wrong guess: TCP's congestion control.** The machines use BBR, which paces a connection by its average rate. In the last run, every second machine used CUBIC. The median round trip was 21.7 against 22.7 ms, and the
sampled BBR sockets had pacing rates a hundred times their traffic.

## What stands in the way

On these machines the relay itself misses 50 ms by two orders of magnitude, so no broker can meet the goal on them. The typical request takes 3.3 times as long as the relay's without the replay, and 5.6 times with it.
In order of the measured effect:

1. Leaderships must follow what a machine can carry, in steps, instead of all or none.
2. A replay must yield to a network that the tail already saturates.
3. Each broker has too much to do: 55 µs of JVM time and 0.44 packets per message, against the relay's 30 µs and 0.23.

## After the first changes

Question for a fifth of the fleet: with 120 clients per broker and machines of unequal speed, what do the yielding replay, the cheaper requests and the balancer gain?

Twelve brokers had 300,000 messages/s from six load machines, whose threads waited for a core about 40% of the time. The relay had a p50 of 9 ms and a p99 of 75. Figures are those of the median load machine.

| One run each, with 18 producers, 54 consumers, stalls and a replay | p50 | p99 | p99 in the replay | Replay, MiB/s per load machine | Shard cores |
|---|---|---|---|---|---|
| `51f54824` | 52 | 152 | 170 | 54 to 82 | 0.99 |
| `06376ecc`, without the balancer | 51 | 189 | 169 | 36 to 71 | 0.94 |

**No gain is shown.** The round trip was 19 ms, below the point at which the replay now yields more.

## What the wait for a core depends on

The shards waited 0.75 cores for 0.9 that they ran, while 1.2 cores were idle. These runs tried to remove either the work or the wait.

| One run each, without a replay | p50 | p99 | Fetches per broker and second | Packets | Shard cores |
|---|---|---|---|---|---|
| 18 producers and 54 consumers, first and last | 41; 39 | 268; 90 | 4,800; 5,800 | 13,300; 13,900 | 0.92; 0.95 |
| Fetches held for 15 ms | 42 | 104 | 2,100 | 11,200 | 0.98 |
| Shards and the WAL thread at `nice -10` | 42 | 404 | 6,000 | 13,700 | 0.98 |
| 6 producers and 18 consumers | 29 | 85 | 2,800 | 11,800 | 0.85 |

A broker with half of the client requests still sent 11,800 packets per second. By its sockets' counters, about half of them are replication and a twentieth are probes. So the next run
[changed the replication's intervals](../../experiments/replication-pacing/README.md), with 12 producers and 36 consumers. Variants alternated every 6 s, three times each. Cells are medians of the seconds' percentiles.

| Variant | p50 | p99 | Packets | Shards run; wait |
|---|---|---|---|---|
| Product: three messages per round trip, at most 4 ms apart | 36, 34, 33 | 119, 110, 140 | 13,200 | 0.87; 0.76 |
| One per round trip, at most 8 ms apart | 35, 32, 33 | 78, 71, 125 | 10,900 | 0.86; 0.74 |
| The same, and reports 4 ms apart | 33, 35, 35 | 66, 114, 166 | 11,800 | 0.86; 0.74 |
| Only reports 4 ms apart | 35, 36, 35 | 74, 148, 81 | 13,000 | 0.87; 0.74 |
| Both shards on one thread | 44, 47, 43 | 156, 207, 176 | 10,300 | 0.75; 0.19 |
| The same, and 8 ms apart | 40, 41, 40 | 145, 242, 137 | 9,600 | 0.72; 0.19 |

A sixth fewer packets did not move the median, as in [earlier attempts](latency-budget.md#what-a-redesign-can-gain). But one thread hardly waited, and two waited for each other: samples showed both on the same CPU.
These guests' kernel is set to pack threads onto few CPUs. The last run pinned threads with `taskset`, and alternated in the same way.

| Shards' CPUs | p50 | p99 | Shards run; wait |
|---|---|---|---|
| Any | 35, 32, 32 | 133, 74, 89 | 0.88; 0.76 |
| Two each | 32, 31, 31 | 115, 65, 116 | 0.94; 0.56 |
| One each | 28, 29, 30 | 59, 72, 92 | 0.93; 0.52 |
| One each, and a third for the WAL thread | 30, 29, 30 | 61, 60, 67 | 0.91; 0.54 |

Pinning gains an eighth of the median. It is not in the product: a broker cannot know which CPUs it has to itself, and two brokers on one host would choose the same ones.

## The main job again

Question for 60 brokers: does the balancer relieve the slow machines that set the p99, and does the replay now yield?

These were new machines, with the same load. `b5a96286` has the balancer, the yielding replay and the cheaper requests. It ran first, and each version ran **once**. No check failed in the runs that finished.
The relay had a p50 of 19 ms and a p99 of 9,100 on the median load machine.

| Half; 90%; last | `51f54824` | `b5a96286` | The same for 200 s, without a replay |
|---|---|---|---|
| End to end, typical | 150; 2,130; 23,200 | 123; 303; 1,540 | 83; 130; 226 |
| End to end, slowest 1% | 19,500; 34,600; 69,200 | 4,400; 33,200; 39,600 | 18,100; 54,300; 69,200 |
| Until acknowledged, typical | 105; 183; 573 | 94; 152; 224 | 67; 86; 114 |
| Until acknowledged, slowest 1% | 3,000; 14,500; 39,600 | 3,200; 5,600; 6,400 | 1,260; 4,100; 12,900 |
| Commit, typical | 39; 74; 191 | 36; 63; 150 | 28; 42; 88 |
| Wait for a Fetch, typical | 21; 68; 252 | 10; 26; 128 | 13; 34; 96 |
| Broker cores, half: JVM; tunnels; host; idle | 1.30; 1.04; 0.43; 0.91 | 1.33; 1.08; 0.36; 0.99 | 1.18; 1.08; 0.42; 1.03 |
| Cores that hosts took from load machines | 1.2; 3.1; 4.8 | 0.6; 2.6; 3.8 | 1.1; 2.8; 3.9 |
| Replay, MiB/s on the median load machine | 94 | 62 | |
| Brokers that led at most three partitions at the end | 10 | 13 | 8 |
| The most that one broker led, MB/s; the mean is 26 | 37 | 43 | 39 |
| Load machines that finished | 30 | 30 | 27 |

- **The replay yields:** it is a third slower, and the wait for a Fetch is halved. The hosts also took less in that run, so the gain in latency cannot be attributed.
- **The balancer is not shown to help.** It moves nothing until no broker has changed its health for 30 s, and demotions recur on such machines. The controllers' logs were collected too early to show what it did.
- **Demotions may feed the overload.** A fifth of the brokers led nothing, among them several whose hosts took only 0.1 to 0.3 cores. Their neighbors then led up to 1.6 times the mean. The first three demotions of the last run came within 15 s of the brokers' start, as the clients connected.

The next experiments are a run without demotions for delay, and one that sheds a slow broker's leaderships in steps while the balancer stays active. Both need hosts on which the relay keeps up.

## Larger machines

Question for 60 brokers: with 8 cores each, so that the tunnels and the JVM no longer wait for each other, and 40 load machines, does the relay keep up? If so, what is the main job's latency, and which demotions occur?
A slow broker needs one of six tokens, so most of the 13 brokers that led nothing must have been demoted as unreachable.

`7fb4efb1` ran for 30 to 60 s without a replay, **once** per row, with one producer per load machine. Figures are those of the median load machine.

| Variant | p50 | p99 | Round trip to a follower | Packets per broker and second | Host took: median; most |
|---|---|---|---|---|---|
| The relay | 7.4 | 620 | | 6,800 | 0.5; 3.5 |
| Defaults, four shards, stalls | 36 | 330 | 15 | 23,000 | 0.7; 3.6 |
| The JVM on four of the CPUs, two shards, stalls | 36 | 164 | 14 | 22,000 | 0.6; 3.3 |
| The same without stalls or demotions; 38 of 40 finished in time | 38 | 367 | 13 | 22,000 | 0.8; 3.7 |
| And fetches held for 20 ms; only 4 finished in time | 38 | 1,340 | 8 | 18,000 | 0.6; 4.5 |
| Instead, JSON records with LZ4, a third of the bytes | 30 | 152 | 9 | 23,000 | 0.4; 4.4 |

- **The median fell from 123 to 36 ms,** and no broker was demoted as unreachable. So both were effects of the 4-core machines.
- **One or two hosts set the p99.** In each run, one broker lost 3 to 4.5 cores, and it was another one each time. A broker leads 1.7% of the records.
- **Demotions do not feed this delay, but the wrong brokers got them.** All six tokens went within a minute, in one run within 7 s, to brokers that were late for 3 to 8% of the time. The starved ones came later and kept their leaderships. See [demotion](demotion.md#tokens-on-a-large-cluster).

Next question: with further tokens kept for severe outliers, are the starved brokers demoted, and does the whole job with its replay and a retention fit these machines?

### The whole job, first attempt

`69fbceeb` ran for 200 s on new machines, with a backlog of 200 GB and a retention of 170 s. **It has no usable latency:** 33 brokers' disks of 24 GB filled 10 s into the replay, because writing the backlog took longer than planned. They refused writes for 40 s.
All 40 load machines verified their records without a violation. These hosts were also worse: the relay had a p50 of 41 ms and a p99 of 9,200, and a tenth of the brokers lost over 3.3 cores.
It showed that [placement skipped demoted brokers](demotion.md#tokens-on-a-large-cluster), and that retention flooded the new audit log. Both are fixed.

Last questions, for the final code: what does the whole job do for 10 minutes, with JSON records that brokers compress on disk so that it fits? And do 60 brokers keep every promise under random faults?

### The whole job

[Sixty brokers](../../docs/reference/fleet.md) has the result of `7731d04d`. The stages are those of the median broker, in ms.

| Stage | p50 | p99 |
|---|---|---|
| The leader appends | 0.2 | 5 |
| It commits | 15 | 47 |
| of which the round trip to a follower | 14 | 50 |
| a WAL write, within that trip | 3.6 | 11 |
| The record waits for a Fetch | 4.5 | 42 |
| Until acknowledged, at the median load machine | 33 | 168 |
| End to end, there | 36 | 408 |

What stands in the way, by its effect on the p99:

1. **The replay.** The median machine's p99 is five times higher during it. Eight of 40 load machines had a p99 above 2 s, and one of 144 s, whose host took 2.4 cores. The replay shares each load machine's tunnel with its tail clients, so the run does not separate a slow client from a broker that yields too little. Replays on machines of their own would.
2. **Hosts that lose CPU time.** They give the relay a p99 of 210 to 231 ms. Outside the replay and the stalls, the job has 1.1 to 1.2 times that.
3. **Demotion tokens still go to the first comers.** All six were taken while the backlog was written unpaced, by brokers that were then severely late. Those relapsed for delays of 3 to 17%, and 294 times another outlier kept its leaderships. So the reserve for severe outliers gained nothing that this run shows.
4. **Packets.** A broker sends 25,000 per second and the relay 6,800, and a round trip takes 14 ms where the relay's whole path takes 6. Holding fetches shortened the round trip to 8 ms, but added as much to the wait.

The balancer lowered the busiest shard from 148% to 113% of the mean within six minutes, by its own estimate.

## Version 0.5.0

Questions for a fifth of the fleet, and then for 60 brokers, before any change for speed: with the replay on machines of its own, does it still delay the tail?
What do stalls of 7 and 30 s cost when each broker has 160 client connections? Which brokers set the p99, and are they demoted?
Then, for 12 brokers with the fleet's 160 client connections each: which way of combining replication messages and WAL writes lowers the latency when packets are expensive?

### Before the changes

`09547091` ran **once** for 490 s on 60 brokers and 40 load machines of 8 cores, with JSON records. Ten more machines replayed the first 246 GB of the same topics with stock consumers, after the page caches were dropped.
Disks stalled for 2, 7 and 30 s, a broker was killed, and 49 brokers restarted rack by rack. Thirty-eight load machines read all their 745 M records back without a violation; two starved ones had not finished when the machines were returned.
One producer fell behind by its delivery timeout of 300 s, and 163,328 of its sends failed.

| ms | Typical request: half | 90% | Last | Slowest 1%: half | 90% | Last |
|---|---|---|---|---|---|---|
| **Limit on idle machines**, counted as above | 10 | | | 15 | | |
| **Limit on these machines**: the relay afterwards, without linger | 20 | 49 | 122 | 6,800 | 6,900 | 6,900 |
| **End to end**, the whole run | 45 | 59 | 137 | 2,800 | 65,000 | 294,000 |
| The first 38 s, without a fault | 41 | 56 | 134 | 232 | 1,900 | 27,000 |
| In the replay | 46 | 57 | 444 | 1,400 | 85,000 | 302,000 |
| Led by the broker with a stall of 2 s | 41 | 63 | 236 | 89 | 129 | 418 |
| Of 7 s | 38 | 50 | 463 | 213 | 297 | 1,350 |
| Led by the killed broker | 48 | 73 | 120,000 | 1,040 | 1,160 | 143,000 |
| Stages in the first 38 s: the leader appends | 0.2 | 0.5 | 2.1 | 5 | 9 | 37 |
| It commits | 17 | 20 | 39 | 46 | 77 | 469 |
| of which the round trip to a follower | 16 | 21 | 25 | 49 | 92 | 1,800 |
| a WAL write, within that trip | 3.8 | 4.9 | 6.9 | 12 | 25 | 76 |
| The record waits for a Fetch | 6 | 10 | 19 | 44 | 65 | 196 |

The relay's run before the job failed to start, and its run afterwards shared the machines with the two unfinished read-backs. The replays of the 40 topics ended after 107 s (half), 180 s (90%) and 266 s.

| Cores of 8 | Brokers: half | 90% | Load machines: half |
|---|---|---|---|
| Computing in the JVM, with its system calls | 1.99 | 2.27 | 2.77 |
| Sending and receiving in the tunnels and their kernel workers | 1.89 | 2.11 | 1.94 |
| Taken by the host | 0.58 | 1.54 | 0.71 |
| Idle while waiting for the disk, which was 13% busy | 0.06 | 0.10 | |
| Idle | 3.52 | 4.11 | 2.67 |
| Threads waiting for a core: JVM; tunnels | 0.8; 2.5 | 1.3; 3.7 | |
| Packets sent per second | 22,200 | 26,500 | |

**Why the last were last.** From the 40th second, one broker lost 3.8 cores to its host. Its commits took 320 ms typically and 4 to 6 s at worst, and it kept its leaderships to the end, because six other brokers held the tokens.
It alone set the median machine's p99, in every window. It also sent its full share of the replay. Partitions of the brokers with stalled disks were *faster* than the rest.

A fifth of the fleet had better hosts: the relay had a p50 of 6.6 ms and a p99 of 18. There the job had 25 and 76 ms without a fault, and 28 and 256 during a replay of 1.1 GB/s, although its acknowledgments hardly changed.
So a replay does delay the tail consumers when it has machines of its own.

In order of the measured effect: the slowest brokers must get the tokens; a late broker's replay must yield; a long stall must not move leaders at once; and the brokers must send fewer packets.

**A mistake in the method.** One comparison of variants created its topics while brokers were still registering, so they received 22 to 151 MB/s instead of 84. It was discarded.
Does the adaptive form of the best variant keep its gain there, against its parent commit?
Last, for 60 brokers: do the new demotion rule, the pacing and the leader that stays lower the p99 against 0.4.0 on the same machines, and what does the whole job then do?

### After the changes

[Sixty brokers](../../docs/reference/fleet.md) has the results and the method. This is the same job on other machines, with `78a262da`, **once**.

| ms | Typical request: half | 90% | Last | Slowest 1%: half | 90% | Last |
|---|---|---|---|---|---|---|
| **Limit on idle machines**, counted | 10 | | | 15 | | |
| **Limit on these machines**: the relay afterwards, without linger | 6.5 | 12 | 48 | 686 | 692 | 722 |
| The relay half an hour earlier | 18 | 34 | 76 | 5,200 | 5,200 | 5,300 |
| **End to end**, the whole run | 36 | 49 | 126 | 160 | 1,700 | 218,000 |
| Until acknowledged | 32 | 40 | 82 | 120 | 194 | 41,000 |
| The first 38 s, without a fault | 36 | 53 | 109 | 124 | 213 | 42,000 |
| In the replay | 40 | 57 | 159 | 189 | 520 | 177,000 |
| Stages in the first 38 s: the leader appends | 0.2 | 0.6 | 1.5 | 5 | 10 | 23 |
| It commits | 16 | 21 | 39 | 43 | 78 | 222 |
| of which the round trip to a follower | 17 | 21 | 39 | 50 | 96 | 871 |
| a WAL write, within that trip | 1.9 | 2.5 | 22 | 9 | 21 | 527 |
| The record waits for a Fetch | 6 | 9 | 20 | 41 | 50 | Over 10,000 |

The replays ended after 77 s (half), 97 s (90%) and 117 s. The relay's run directly before the job started too late, and failed.

| Cores of 8 | Brokers: half | 90% | Load machines: half |
|---|---|---|---|
| Computing in the JVM, with its system calls | 2.32 | 2.61 | 2.76 |
| Sending and receiving in the tunnels, without their kernel workers | 1.43 | 1.51 | 1.47 |
| Taken by the host | 0.30 | 1.81 | 0.41 |
| Idle while waiting for the disk, which was 19% busy | 0.09 | 0.11 | |
| Idle | 3.31 | 3.75 | 2.77 |
| Threads waiting for a core: JVM; tunnels | 1.1; 2.4 | 1.4; 3.4 | |
| Packets sent per second | 19,700 | 23,200 | |

**Why the last were last.** The two slowest load machines lost about 3 cores each. No broker sets the p99 any more: those that lost 3 to 4.5 cores led almost nothing, and there were 168 demotions.
That is why the job's p99 is below the relay's, which cannot avoid a starved machine. The broker with the stalls of 2 s was among the demoted, so those stalls measured no leader.

In the alternating runs, the hosts took 1.04, 0.42 and 0.29 cores from the median broker under 0.4.0, and 0.67, 0.38 and 0.57 under the new build. So the first pair overstates the gain.
The pooled p99 was 13,600, 3,700 and 2,700 ms against 1,400, 2,500 and 2,200, and starved load machines set it. Packets fell from 19,800, 22,600 and 23,200 to about 18,800, and the JVM's time rose by 15%.

| Target | Allowed | Measured |
|---|---|---|
| p50 within twice the relay's plus the mean linger | 23 ms | 36: missed |
| p99 within 1.25 times the relay's plus the linger | 867 ms | 160, and 635 pooled: met, but only because a starved machine set the relay's |
| The replay's p99 within 1.25 times that without it | 155 ms | 189: missed |

What stands in the way:

1. **The tunnel.** Its threads wait 2.4 cores for 1.4 that they run. A follower's round trip takes 17 ms, of which the follower has 2, and a sixth fewer packets did not shorten it. Clients spend what replication saves: 120 consumers send 9,000 fetches per second to each broker.
2. **A replay does not yield on a starved broker.** Four brokers with commits of 30 to 41 ms still sent 30 to 90 MB/s in it, and their records waited 0.6 to 2.5 s for a Fetch. Whether those were tail reads was not separated.
3. **A demoted broker's load goes to four neighbors,** because replica sets follow a ring. One then sent 222 MB/s against the median's 133, and 56 times a slow broker kept partitions for want of a receiver.
4. **A stall of 7 s still showed once,** with 230 ms on the led partitions against 113 elsewhere. The stall of 30 s and the three alternating runs did not show it. It was not traced.
