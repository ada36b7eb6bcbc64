# A disk stall of any length

**Problem.** A stall of 2 s was hidden, and one of 7 s was not. The target is a p99 within 1.5 times that without a fault for every partition class, and a worst second within 50 ms.

## Where the time went

Commit `09547091`, on 20 pinned cores of a shared 32-core machine, with data in memory. The host took 0.15 cores.

```sh
experiments/long-disk-stalls/trace-stalls bin/runflat --cpus 12-31 --dir /dev/shm --controllers 1 --skip-read-back \
  --jvm-option=-XX:MaxRAM=4g --node-property storage.memory.bytes=1073741824 \
  --brokers 6 --partitions 600 --rate 60000 --warm-up 35s --duration 62s --fault stall,node=3,at=3s,for=2s --fault stall,node=1,at=12s,for=7s
```

The limit is the latency without a fault, since no commit needs the stalled disk. CPU figures are percent of one core on the five other brokers, which have two cores each.

| Seconds after the 7 s stall began | Event | p50, ms | Worst second's p99, ms | Shards run | Shards wait for a CPU | JIT compilers |
|---|---|---|---|---|---|---|
| Before | None: the limit | 6.9 | 14 to 30 | 55 | 0 to 4 | 0 to 4 |
| 0 to 2.5 | The commit rule hides the disk | 6.7 | 16 | 52 | 0 to 6 | 0 to 14 |
| 2.5 to 4 | Degraded: 100 handovers and 300 substitutes | 10.4 | **104** | 71 to 85 | 27 to 63 | 18 to 40 |
| 4 to 17.5 | The substitutes serve, and the disk proves itself | 6.9 | 27 | 58 | 0 to 38 | 0 to 26 |
| 17.5 to 27 | 300 replicas rejoin, and backfill 482 MB | 7.2 | 44 | 60 to 80 | 0 to 57 | 0 to 42 |
| 27 to 36 | Slots and leaderships return | 7.1 | 48 | 55 to 93 | 0 to 27 | 0 to 27 |

- **The time goes to code that runs for the first time, in a burst.** In the two seconds of the handovers, a profile of all nodes gained 1,094 ms per second in the compilers, 158 in the brokers' control
  threads, which decode the metadata, and 145 in the shards. A compiler takes one of two cores, so both shards queue on the other. Only 4 methods were deoptimized.
- Memory was no cause: a 7 s stall does not fill 1 GiB, and starts no bypass.
- The generator is part of the floor. Its three consumers each use 95% of a core, and seconds without a fault reach 37 ms while the brokers' shards do not wait.

A run with `--non-idempotent` keeps the leaders without a change of code, and so separates the causes:

| Event | Worst second's p99, ms: leaders move | Leaders stay |
|---|---|---|
| The first degraded directory | 104 | 67 |
| Its recovery: 200 followers subscribe and skip in one tick | 22, on a broker that leads nothing | **85**, in the led partitions alone |

So the handovers are the largest cause, but the substitutes' start and the followers' return are bursts of the same kind.
The 2 s stall had a p99 of 21 to 26 ms against 18, and the second after it 14 to 15.
