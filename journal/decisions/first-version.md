# First version

The tag `first-version` is commit `fde37b3b3e56`. From a fresh clone with JDK 17 as the default, `bin/runflat demo` and
`mvn verify` passed.

## Main job

    bin/runflat bench run --brokers 6 --partitions 600 --rate 20000 --warm-up 15s --duration 72s --replay-at 10s \
      --fault stall,node=1,at=10s,for=2s --fault kill,node=2,at=30s,for=5s --fault kill,node=all,at=62s,for=1s

All 1,665,748 acknowledged records and the committed offsets were verified. On a busy, unpinned machine, p99 during the stall
was 34 to 37 ms in all three partition classes, and the longest produce gap after the kill was 346 ms.

## Figures

Three brokers pinned to 2 cores each on an idle 32-core AMD EPYC virtual machine, loop-mounted disks, 300 partitions, three
consumer groups, 22 s of warm-up and 15 s measured. One run each, with no violation.

    bin/runflat bench run --loop-disks --cpus 0-31 --partitions 300 --warm-up 22s --duration 15s --workload W --rate R

| Workload | Messages/s | p50 ms | p99 ms | CPU µs per message | Disk bytes per stored byte |
|---|---|---|---|---|---|
| keyed, `linger.ms=0` | 5,000 | 2.1 | 6.8 | 448 | 4.68 |
| keyed | 75,000 | 6.3 | 20.9 | 42.8 | 2.45 |
| keyed | 150,000 requested, 119,908 reached | 227 | 8,782 | 22.4 | 2.38 |
| bulk | 200,000 | 193 | 5,439 | 13.5 | 2.25 |

The last two rows asked more than 1 GB/s of the one disk behind all three brokers.
