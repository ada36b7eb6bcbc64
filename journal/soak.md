# Soak

## Method

Three controllers, three brokers and the generator shared one 8-core virtual machine for an hour. Memory, open files, threads and
disk use were sampled once a minute, and the heap came from the collector's log.

```sh
bin/runflat bench run --rate 40000 --duration 3600s --warm-up 30s --random-faults 2 --fault-kinds pause,stall,stall-all,throttle,full \
  --churn-topics 1 --topic-property retention.ms=40000 --topic-property segment.ms=10000
```

A restart hides a leak, so one run had only those faults, which keep every process alive. Two more had all kinds.

## Results

| Run | Acknowledged | Result |
|---|---|---|
| Keyed, no restarts, first attempt | Stopped after 13 minutes | `UNAVAILABLE`: the relapse period, below |
| Keyed, no restarts, after that fix | 144,902,996 | Passed, with 3,468 topics recreated |
| Keyed, all faults, about 125 restarts | 144,902,996 | No record violation; the churn failed, below |
| Bulk at 50,000/s, all faults, about 145 restarts | 181,128,748 | The same |

The run that passed, as the highest value of any node in each 10 minutes:

| Minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Broker anonymous memory, MiB | 1,724 | 2,136 | 2,303 | 2,447 | 2,474 | 2,481 |
| Broker open files | 116 | 108 | 109 | 108 | 109 | 109 |
| Broker disk, MiB | 3,199 | 3,737 | 3,824 | 3,886 | 3,601 | 3,092 |
| Controller anonymous memory, MiB | 246 | 248 | 303 | 314 | 317 | 317 |
| Controller open files | 92 | 94 | 92 | 94 | 95 | 94 |

- **A broker's memory levels off only after half an hour.** Promoted garbage fills the heap to about 800 MiB between marking cycles.
  The lowest heap per quarter of an hour was 81 to 122 MiB, and once 212. A full collection in the first attempt left 31 MiB.
- **A controller's heap rose throughout**, from 21 to 70 MiB after young collections. In a separate run, 3,255 recreations raised its live
  heap from 15 to 25 MB, with 9,755 Ratis log entries cached. That cache is limited by segment, but no run was long enough to show it level off.
- The bulk run filled the machine's disk with the saved copies of `old-disk`. Brokers refused writes for seconds at a time and
  recovered through retention; no send failed.

## Faults found

**A healthy disk stayed degraded for 81 s.** It had stalled repeatedly, and each relapse doubled the healthy period, up to 160 s.
Meanwhile its partitions had two copies. The first guess was the catch-up's share of the event loop, but counters showed about 50 MB/s
per shard in the first seconds of a catch-up that soon finished. The period now ends at 30 s. Letting replicas catch up during it would be better, and is untried.

**The churn raced with automatic topic creation.** Its own producer recreated the topic with one partition, and a send to another
partition timed out. The generator now adds the missing partitions. Three one-minute runs had 24 such creations and no failed send.
The hour with restarts was not repeated.
