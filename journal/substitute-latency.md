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

**Substitutes make this handover several times worse**, and the latency keeps rising for 2 to 3 s, so some broker or client is saturated. The
cause is not known. These brokers had run at the full rate for 10 s, and those of the first table for 14 s, so compilation is one suspect; a
change between the builds is another. The next steps are a warm-up of 45 s, and assigning a degraded broker's substitutes after its handovers.

## Rebuild

There is no valid figure. One run each of `b0e411b` had a wipe with a 2 GiB backlog, but the machine's CPUs waited 475 and 207 s for the host
in 110 s. A stall 3 s after the empty broker was serving gave 46 ms on six brokers and 58 on three, and later stalls 146 and 88. So the wiped
broker did count for commits by then, also without a spare broker. On six brokers, a disk that had just ended a 2 s stall was marked degraded.

On that contended host, and with one core per broker, brokers without an injected fault were also demoted as `SLOW_PROCESS`: in 2 of 5 runs,
and in at least 4 of 24, some of them after a restart. Those builds predate the rule that demotes nobody while several brokers wait for a CPU.
The 27 later runs with one core per broker had no demotion.
