# The controllers' heap in a full restart

## Problem

A tester (a model) killed and started 12 brokers and 3 controllers with 200,000 partitions. Two controllers with 512 MiB heaps exited with `OutOfMemoryError`.

`bench controller` now ends with such a restart, under simulated brokers. All figures are single runs on four cores of a machine with a load average of 30 to 70, so the times are rough. Twelve real brokers needed 59 s just to start there, and that run was abandoned.

## Causes

**Summaries.** Nobody had suspected them. While a log ends in a later term than its applied prefix, each Raft request summarized the unapplied entries, and decoded all their records on its own thread. With 200,000 partitions of 6 replicas, a histogram before a full collection had 769,116 `PartitionInfo` instances in 507 MiB, and 369,116 after it, although no entry had been applied. The decoding also outlasted the election timeout: with 3 replicas, the controllers reached term 40 in 80 s without a working leader. Both runs of the old code ended in that loop, so the exit itself was not reproduced.

**One entry for all fencings.** Sessions that expire in one tick share an entry, which had a record per partition and fencing: 28 MB, against 11.7 MB for the whole metadata. With only the summaries and the Raft limits fixed, a standby used 473 MiB to decode it.

**Ratis's cache,** the first guess, held about 40 MB in that run. It was nevertheless unbounded: a snapshot was requested asynchronously and skipped between fragments, and a follower accepted entries however far its loop was behind.

## Changes

| Change | Gain |
|---|---|
| Summaries skip all but the formation and broker records | The elections end |
| One record per partition in an entry | An entry is at most as large as a snapshot |
| The leader applies its own record objects | One copy of the metadata instead of two, and no decoding |
| A metrics scrape retains no image | No further, outdated copy |
| Flat reports in recovery elections | About 110 instead of 260 bytes per replica, by calculation |
| At most 1,000 elections per tick | Thread dumps showed the loop in that pass, which delayed the replies |
| [Byte limits](../../controller/src/main/java/io/runflat/controller/raft/package-info.java) on every other holder | Found by reading |

Splitting an event into several entries stays [rejected](state-of-any-size.md). Applying records while decoding would save a standby's second copy, but a malformed entry would then be half applied. `ClusterCapacity` is unchanged.

| Partitions × replicas | Code | Restart until all ISRs are full | Highest heap after a remark or full collection |
|---|---|---|---|
| 200,000 × 3 | Before | No leader after 90 s | Full |
| 200,000 × 3 | Without the changes to images and elections | 74 s | 352 MiB |
| 120,000 × 12, at 96% of the capacity | All changes | 154 s, beside another cluster | 407 MiB |

## Not covered

A log search keeps up to 32 epoch markers per report, which the capacity does not count. An entry that 0.3.0 has written is still decoded whole.
