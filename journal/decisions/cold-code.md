# Cold code

## Problem

A cluster's first handover and a restarted broker's first seconds missed the 50 ms limit; see [Latency during faults](fault-latency.md).
Nodes now start from the JVM's [ahead-of-time cache](../../docs/reference/configuration.md#ahead-of-time-cache). **That shortens the start and the
handover, but neither meets the limit**; the [figures at full load](substitute-latency.md) show what remains.

## Measurements

Three virtual machines of 8 cores each ran this command, with the variants alternating. One core per broker exaggerates the compilers'
share, and the machines differed by up to a factor of 2.

```sh
bin/runflat bench run --brokers 4 --controllers 1 --cpus 0-7 --broker-cores 1 --partitions 300 --rate 10000 --producers 2 --groups 2 \
  --skip-read-back --warm-up 20s --duration 50s \
  --fault stall,node=1,at=2s,for=5s,label=handover --fault stop,node=2,at=25s,for=2s,label=restart
```

Cells give the median and the range. Latencies are the p99 in ms of led partitions. *Return* is the restart's recovery window.

| Base | Cache | `HandoverPacer` | Runs | Restart, s | First handover | Return |
|---|---|---|---|---|---|---|
| `b0e411b` | None | Yes | 6 | 7.8 (7.2 to 9.3) | 650 (358 to 741) | 243 (219 to 286) |
| `b0e411b` | None | No | 6 | 6.9 (6.5 to 9.6) | 438 (305 to 692) | 373 (239 to 444) |
| `b0e411b` | Recorded in a real run | Yes | 6 | 2.9 (2.3 to 4.9) | 260 (153 to 313) | 51 (21 to 193) |
| `b0e411b` | The same | No | 12 | 3.1 (2.5 to 5.7) | 251 (193 to 485) | 57 (27 to 387) |
| `b0e411b` | The same, without its profiles | No | 6 | 4.4 (2.6 to 5.9) | 350 (296 to 387) | 205 (82 to 622) |
| `6060675` | None | No | 9 | 6.5 (4.4 to 11.3) | 391 (276 to 794) | 113 (56 to 175) |
| `6060675` | **`TrainingRun`** | No | 9 | 4.0 (2.2 to 6.3) | 282 (196 to 366) | 113 (31 to 403) |
| `cdfc948` | `TrainingRun`, 22 s longer | No | 9 | 4.8 (2.4 to 6.3) | 274 (224 to 403) | 109 (28 to 432) |

`RUNFLAT_SKIP_AOT=1` gives the rows without a cache. The real run took 45 s, had a replay, a stall and restarts, and gave one cache per role.

- The shipped cache shortened the restart in 9 of 9 pairs, and the handover in 7.
- **It does not improve the return of leadership**, and on the slowest machine made it worse: 252 to 403 against 72 to 137 ms. The broker
  returns earlier, perhaps while its compiler is still working through the recorded methods.
- A cache from a real run did improve it, through its profiles. A longer training does not close that gap. Untested causes: one JVM mixes the
  profiles of both roles and of the clients, socket files use other channel classes than TCP, and the training has no stall and little backfill.

## Options

| Option | Result |
|---|---|
| Ship the cache in the archive | It is valid for one JDK build only |
| Ship a class list | Portable, but it has no profiles |
| Train a local cluster of processes with the stock client | The best cache, but it opens ports and takes a minute |
| Record a node's first run, and write the cache at its exit | Not built: it needs a graceful stop, and a short first run would fix a poor profile for good |
| Warm up before registering | Not built: it delays every start, and a wiped broker must count for commits within 5 s |
| Train in one JVM on socket files | Chosen. It takes 20 to 22 s and 2.5 GB on two cores; a smaller heap did not lower that |

## `HandoverPacer`

No pair shows a gain from it, here or [at full load](substitute-latency.md#first-handover). It stays for now, because in both a larger delay
would hide the 15 to 45 ms that it once saved, and part of that was in the clients' cold code, which no cache of the brokers helps. A [later comparison](substitute-latency.md#graceful-stop) did show a gain, and the class is now `StepPacer`.
