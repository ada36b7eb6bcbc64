# Latency with substitutes

The first measurements of [substitutes](substitutes.md) and [tail join](tail-join.md) at full load, on one 32-core AMD EPYC virtual machine.
No run had a violation or a failed send; none had the final read-back. Figures are the p99 in ms of the worst partition class.

## Crashes, failures and stops

The build was `cdfc948` with the [ahead-of-time cache](cold-code.md) and without `HandoverPacer`. In the first run the machine's CPUs waited
57 s for the host, in the others 5 s. The replay ran at 336 to 353 MiB/s, and ended early, so only the first fault overlaps it.

```sh
sudo bin/runflat bench run --loop-disks --cpus 0-31 --brokers 6 --partitions 600 --rate 60000 --replay-at 5s --group-members 2 \
  --skip-read-back --warm-up 25s --duration 115s --fault stall,node=1,at=2s,for=5s,label=handover \
  --fault stop,node=2,at=27s,for=2s,label=stop --fault stall,node=5,at=27s,for=2s,label=stall@stop \
  --fault stall,node=5,at=36s,for=2s,label=stall@return --fault kill,node=3,at=50s,for=15s,label=crash1 \
  --fault stall,node=2,at=53s,for=2s,label=stall@crash --fault kill,node=4,at=60s,for=5s,label=crash2 \
  --fault io-error,node=6,at=88s,for=6s,label=ioerr --fault stall,node=1,at=91s,for=2s,label=stall@ioerr
```

| Window | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| No fault | | 15 | 14 | 14 |
| A 2 s stall, 3 s after a crash | 50 | 20 | 14 | 15 |
| The same after a disk failure | 50 | 28 | 20 | 15 |
| The same at a graceful stop | 50 | **160** | **192** | **117** |
| The same 0 to 2 s after that broker's return | 50 | **81** | **109** | 19 |
| Produce gap at a second crash | 2,000 | 819 | 261 | 317 |
| First handover | 50 | **114** | **111** | **141** |
| Recovery from the 5 s stall | 30 | **37** | 19 | 21 |
| Recovery from the stop, with its stall | 30; 50 for the return of leadership | **61** | **91** | 27 |
| Recovery from the two crashes | The same | **86** | **34** | **46** |
| Recovery from the disk failure | The same | 26 | **39** | **36** |
| Restart until serving, s | 4 | 2.3 to 2.8 | 2.2 to 2.4 | 2.1 to 2.5 |

No broker was demoted, and only the faulty ones got substitutes. A stall is hidden once the substitutes are in place. The misses are single
seconds of 100 to 190 ms in which leaders and slots move, and they affect all classes. Backfills took 4 to 38 s.

## First handover

The build was `a97517a` with the cache. The variants alternated on a quiet machine, without a replay:

```sh
sudo bin/runflat bench run --loop-disks --cpus 0-31 --brokers 6 --partitions 600 --rate 60000 --group-members 2 --skip-read-back \
  --warm-up 20s --duration 7s --fault stall,node=1,at=0s,for=5s
```

| Variant | Led partitions | Partitions that the broker does not hold |
|---|---|---|
| Default | 1,409, 827, 724 | 207, 137, 146 |
| Without `HandoverPacer` | 991, 798, 794 | 210, 198, 163 |
| `--node-property substitute.enable=false` | 113, 282, 129 | 58, 60, 45 |

In these runs substitutes made the handover several times worse, and the latency kept rising for 2 to 3 s.

### Deoptimization and CPU headroom

**No variant gained clearly on this busy machine**; A and C were [adopted later](#graceful-stop). The build was `b125744`, with data in memory.
Test suites shared the machine, and the generator reported in every run that it may have been the limit.

```sh
bin/runflat bench run --dir /dev/shm --cpus 0-23 --jvm-option=-XX:MaxRAM=4g --brokers 6 --partitions 600 --rate 60000 --group-members 2 \
  --skip-read-back --warm-up 20s --duration 8s --fault stall,node=1,at=0s,for=5s
```

Cells give the p99 in ms of led partitions. The figure in parentheses is the p50 shortly before the stall, which shows the contention.

| Variant | With the cache | Without it |
|---|---|---|
| Default | 61 (8), 51 (9), 126 (9), 146 (12), 383 (21), 172 (22) | 163 (12, with JFR), 514 (13) |
| `substitute.enable=false` | | 206 (23) |
| A: `-XX:-UseTypeSpeculation` | 62 (7), 61 (8), 47 (9), 115 (14), 440 (23) | 379 (13, with JFR), 362 (15) |
| A and B: a degraded directory's substitutes are assigned 1 s later | 50 (9), 53 (10) | 60 (8) |
| A and C: the 644 classes of the six data path modules are initialized at start-up | 57 (9) | |
| A, B and C | 176 (16) | |
| A, and the C2 threads at nice 19 | 64 (13) | |

The 724 to 1,409 ms did not recur, and every spike ended within 2 to 3 s. **The result follows the contention more closely than the variant.**

The probable cause is recompilation on brokers with little idle CPU. The first handover and the first substitutes deoptimize the hot path of
all partitions, such as `LeaderSession.onData`, `AppendAdmission.admitBatch` and `OutboundStream.writeEntries`. The shards then run slower
code while C2 competes for their two cores; during the warm-up, C2 took 86 to 96% of a core on each broker. The deoptimizations were counted,
but their share of the latency was not isolated, and per-thread CPU was not sampled during the handover.

| Variant | Deoptimizations at the handover, all brokers | Reasons |
|---|---|---|
| Default, without the cache | 143, against 0 to 8 in other seconds | About 90 failed type speculations, which `PerMethodTrapLimit=0` does not prevent |
| A, without the cache | 37 | Mostly `unloaded` and `uninitialized` |
| A | 45 | The same: `RejectionHistory.recordAcceptance`, `PartitionInfo.getReleasableReplicas`, `RangeTracker.listAbsentRanges` |
| A and C | 7 | `uninitialized`, in `FollowerFlowControl.shouldFollow` and `PendingAppends.failExpired` |

- B separates the two costs. In its three uncontended runs, the second of the handovers had a p99 of 36 to 38 ms over all partitions, and the
  second of the substitutes 87 to 94. So starting all substitutes at once costs more than the handovers. Growing steps are untested.
- C took 479 ms of start-up in the one node that was sampled. A with C is the next variant to compare on an idle machine.
- A must also be set when the cache is created. It changes `TypeProfileLevel`, and the JVM then rejects a cache that was created without it.
- `-Xlog:deoptimization=debug:file=deopt-%p.log:uptime` lists the deoptimizations.

## Graceful stop

**Two changes took a stall at a graceful stop from 117 to 192 ms to 64 to 115, which still misses 50.** That is the first command above, with loop disks, an earlier
handover and 10 s more warm-up than before. The shorter run in which the variants were compared reached 45; the difference was not analyzed. It had 6 brokers of 2 cores at 60,000 messages/s:

```sh
bin/runflat bench run --cpus 0-31 --brokers 6 --partitions 600 --rate 60000 --group-members 2 --skip-read-back --warm-up 35s --duration 5s \
  --fault stop,node=2,at=1s,for=1s --fault stall,node=5,at=1s,for=2s
```

| Variant | p99 of the worst class in the stall, ms | Kept |
|---|---|---|
| A and C: no type speculation, initialized classes | 91, 71 | Yes |
| Those, with all handovers at once | 125, 98 | No |
| Those, with the handovers 2 s later | 95, 69 | No |
| Those, with each shard pinned to a core and C2 at nice 5 | 66, 67 | No |
| **Those, with substitutes opened in doubling steps of 100 ms** | 45, 46 | Yes |
| The same with steps of 200 ms, starting after 400 ms | 44, 64 | No |
| The same with steps of 100 ms, starting after 2 s | 29, 24; then 92 and 47 after the stall | No |

- **A and C alone removed the deoptimizations**: 1 per broker in a stop, a return and a wipe, against 14 to 20 in a stop and a return before, counted on four
  brokers at 8,000 messages/s. The last one is Netty's first end of a stream. A stall at the return then gave 50, 48 and 33 ms after a warm-up of 25 s,
  but one at the stop still 172, 106 and 212. A direct comparison with the older build failed, because the host was contended.
- **The wrong guess was that the handovers cause the rest.** Moved 2 s later, they cost 17 to 19 ms in their second, and the spike stayed. Moved by itself, the start
  of the substitutes took the spike along. A profile showed no single cost: image application, decoding, opening and skipping, all in interpreted code.
  So there was nothing to make cheap, and the steps give the JIT compiler time instead. They delay the protection after a crash by at most 700 ms.
- The steps of the handovers do gain, which earlier comparisons could not show.
- **C2 crowds the shards onto one core.** While it compiles, it keeps 70 to 100% of a core, and the two shards together wait for 70 to 110% of the time, against
  20% otherwise. At nice 12 it still does, although the stop gave 58, 64 and 87 ms after the short warm-up. With pinned shards it gets 40%, and they wait 35%.
  That is not in the product: a lower priority cannot be raised again without privileges when a cold broker is saturated, and pinning was not tried on shared cores.
- The first version of the steps used the monotonic clock, whose origin may be negative, with a start value of 0. Eight of 500 simulator seeds then never opened a substitute.

## Stalls after a kill on sixty brokers

[One run on the fleet](measurements-before-0.4.0.md#a-lost-broker) had stalls that were not hidden. **That did not recur on twelve brokers, and the cause is not established.**
They had 4 cores and 100 led partitions each. Three runs of `43dbb9b` and one later build, at 12,500 and 18,300 led messages/s per broker, had 16 stalls of a killed broker's
neighbor. Their worst second had a p99 of 132 ms on the median shard, against 50 to 100 without a stall. Every replica had a substitute within a second, also while a second broker was demoted.

The fleet's records per second do not fit missing substitutes either, which cost 2 s from the start of a stall:

- The first stall cost most shards 0.7 to 1.0 s, so commits stopped only in its second half.
- Latency rose 2 s before the second stall, and stayed at 0.3 to 0.7 s for 5 s after it.
- That broker's disk was degraded during the later stalls, so it led nothing, and they prove nothing.

So that broker or one of its peers was slow by itself. That build also let a paced checkpoint lower the WAL's rate limit, which fits a disk that does not
drain its backlog. The brokers' counters were not kept.

## Rebuild

Three runs of `43dbb9b` gave 61 and 52 ms in two stalls while the CPUs waited 93 s for the host, 20 and 20 at 22 s, and 28 and 88 at 7 s. In that last stall the p50 was
25 to 35 ms for 3 s. [Today's figures](measurements-before-0.4.0.md#substitutes) are from after the changes above.

Earlier builds had no valid figure. One run each of `b0e411b` had a wipe with a 2 GiB backlog, but the machine's CPUs waited 475 and 207 s for the host
in 110 s. A stall 3 s after the empty broker was serving gave 46 ms on six brokers and 58 on three, and later stalls 146 and 88. So the wiped
broker did count for commits by then, also without a spare broker. On six brokers, a disk that had just ended a 2 s stall was marked degraded.

Three more runs of `627c4c0` with a wipe passed their checks, but their CPUs waited 313 to 466 s for the host in 95 s. In a stall 5 s after the empty broker's start, the p99
per second was 50 to 90, 1,384 to 2,605 and 281 to 885 ms. Seconds without a stall reached 1.5 s too, so the rebuild and the host cannot be told apart.

On the first contended host, and with one core per broker, brokers without an injected fault were also demoted as `SLOW_PROCESS`: in 2 of 5 runs,
and in at least 4 of 24, some of them after a restart. Those builds predate the rule that demotes nobody while several brokers wait for a CPU.
The 27 later runs with one core per broker had no demotion.
