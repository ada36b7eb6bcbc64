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

**No variant gained clearly, so the code is unchanged and the target of 50 ms is still missed.** The build was `b125744`, with data in memory.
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
| A | 45 | The same: `RefusalHistory.recordAcceptance`, `PartitionInfo.getReleasableReplicas`, `RangeTracker.listAbsentRanges` |
| A and C | 7 | `uninitialized`, in `IntakePolicy.shouldFollow` and `PendingAppends.failExpired` |

- B separates the two costs. In its three uncontended runs, the second of the handovers had a p99 of 36 to 38 ms over all partitions, and the
  second of the substitutes 87 to 94. So starting all substitutes at once costs more than the handovers. Growing steps are untested.
- C took 479 ms of start-up in the one node that was sampled. A with C is the next variant to compare on an idle machine.
- A must also be set when the cache is created. It changes `TypeProfileLevel`, and the JVM then rejects a cache that was created without it.
- `-Xlog:deoptimization=debug:file=deopt-%p.log:uptime` lists the deoptimizations.

## Rebuild

There is no valid figure. One run each of `b0e411b` had a wipe with a 2 GiB backlog, but the machine's CPUs waited 475 and 207 s for the host
in 110 s. A stall 3 s after the empty broker was serving gave 46 ms on six brokers and 58 on three, and later stalls 146 and 88. So the wiped
broker did count for commits by then, also without a spare broker. On six brokers, a disk that had just ended a 2 s stall was marked degraded.

Three more runs of `627c4c0` with a wipe passed their checks, but their CPUs waited 313 to 466 s for the host in 95 s. In a stall 5 s after the empty broker's start, the p99
per second was 50 to 90, 1,384 to 2,605 and 281 to 885 ms. Seconds without a stall reached 1.5 s too, so the rebuild and the host cannot be told apart.

On the first contended host, and with one core per broker, brokers without an injected fault were also demoted as `SLOW_PROCESS`: in 2 of 5 runs,
and in at least 4 of 24, some of them after a restart. Those builds predate the rule that demotes nobody while several brokers wait for a CPU.
The 27 later runs with one core per broker had no demotion.
