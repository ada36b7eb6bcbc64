# The WAL's rate limit

## Problem

At 1.5 M messages/s on 60 brokers, the p99 was 13 s against about 1 s for fe0454a, and 15 disks were marked degraded without an injected fault.
The first explanation was that the machines' disks stall by themselves, and that substitutes then overload the others. **Its first half was wrong.**

Twelve brokers with the same load per broker, 75 MB/s of replicas each, reproduced it. The four brokers of one rack became degraded in turn, also with JSON, which
needs a fraction of the bandwidth. Their disks had been busy for under a third of the time, but every broker had counted hundreds of `storage.wal_rate_limited` events.

The [limit](state-of-any-size.md) had been added for an overloaded disk, and divides the WAL's remaining space by twice the checkpoint's duration. Two things made it apply to a healthy one:

1. Flushes are paced at 1.5 times the WAL's rate, so a checkpoint takes seconds on any disk. Limiting the WAL slowed the flushes, which lengthened the checkpoint, which lowered the limit.
2. On a volume of 8 GiB, the WAL could not grow beyond its normal 1 GiB. A checkpoint starts at 40% of that and the limit at 50%, so every checkpoint reached it.

An append then waited for over 2.5 s, which is the definition of a degraded directory. Its substitutes added a third to the load of the rack's other brokers, and they followed.

## Options

Each row is one run at 300,000 messages/s on the [twelve brokers](latency-budget.md#what-a-redesign-can-gain), whose load machines are near saturation at that rate.

| Change | Shards | Degraded brokers | p99 ms of the median load machine |
|---|---|---|---|
| fe0454a, without a limit | 4 | 0 | 415 |
| Before | 2 | 4 | 17,000; two load machines did not finish |
| The duration excludes the pauses between paced writes | 2 | 0 | 285 |
| | 4 | 4 | 8,000 |
| That, and the WAL may grow to twice its normal size (chosen) | 2 | 0 | 373; one did not finish |
| | 3 | 0 | 717; one did not finish |

The last two rows have an injected stall, other changes of the same hour, and a load machine that lost 28% of its CPU time to its host. No commit was limited in them.
With the first change alone, the limit still applied when the background thread waited for a core, which no lower WAL rate can cure.

Two formulas with less margin were rejected, since both exhausted the WAL in `walKeepsCommittingDuringASlowCheckpoint`. One started the limit at 80% of the WAL. The other expected a late checkpoint to
need only half of its age again; the space then falls with the square of the time, and a larger WAL in that test stopped for 19 s.

The price is that a volume below 32 GiB can have up to a quarter of its space in WAL files, instead of an eighth, after a checkpoint was late.
