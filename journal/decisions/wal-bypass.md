# A leader outlives its slow disk

**Problem.** A leader [stays on a slow disk](slow-disk-leader.md) for a producer without idempotence. Once its memory was full, that producer waited, others used a
reserve, and after 15 s the leader moved anyway, which could reorder. Timestamp lookups and retries waited for the disk throughout.

**Rule.** A leader without memory stops writing its WAL, so its durable offset stays. Both commit rules then put every later batch on k followers, with no new
condition, and the leader may drop it. [The manual](../../docs/concepts/slow-disks.md) has the steps. The WAL later gets an ordinary skip, so no format changed.

## Options

| Question | Chosen | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Which batches are dropped? | Only those that never got a WAL entry | Cancelling queued entries: the WAL thread may be copying them, a checkpoint may have captured their version, and one that completes counts as a copy |
| When does it start? | When a batch has no memory | When the directory is degraded: every stall of 3 s would leave absent ranges, and for the 10 s until it is healthy a second stall would be visible |
| Does it wait for the controller? | Drops do; the start does not | No wait: the metadata would call a replica with absent ranges complete. The reserve covers the round trip |
| Other entries and checkpoints meanwhile | The journal first catches up | Deferring them: a replica could recover a later batch without the log start that preceded it |
| Where does the skip end? | At the high watermark, after splitting that buffer | At an earlier buffer's end: the producer history is exact only at the high watermark. Each deletion would also pin up to 128 KiB |
| Consumers near the log end | The dropped buffer moves into the cold cache | Peers for every read; a share of memory per log, which is 43 ms of a partition at 10 MB/s |
| Timestamp lookups | A peer first, then the disk | Both at once: the local ones would accumulate in a stall. Merging a lagging peer's result with the local tail: that can be absent too |

## What the sketch had missed

- The controller moves an incomplete leader. The leader would have outlived the stall and then moved for its absent ranges, so that handover is now deferrable too.
- A retry is compared with its stored original, which may be dropped. Those searches now read through the peers.
- All replicas delete what the leader finds. One growing absent range never expires and had no size, so the followers' disks would have filled. It now ends where a segment would, and counts.
- The limit on uncommitted data follows the WAL's rate, which a stall takes to zero.
- **One timer stays.** With fewer than k healthy followers no bypass is possible, and only a move lets a substitute take the leader's slot. The leader therefore still moves after 15 s
  without any commit. The timer of held batches, the leader's reserve and its repayment are gone.

The fuzzer's new seed also showed that a leader adopted any log start that a follower reported. It now does so only after a forced election.

## Checks

`spec/bypass.h` adds the steps to the partition model, with crashes and power loss in every state. It is safe under both commit rules, with a lost disk, an undetected rollback,
changes of k, a release and a reassignment. Each of six removals has a counterexample. Two of them first had none: the proposal that is still open needs a second bypass, and
the missing incompleteness needs an election.

`CrashModelTest` starts and ends bypasses at random, and passed 2,500 seeds. Of 500 seeds of `SLOW_DISK_FAULTS`, with 475 bypasses, one failed: a broker restarted on the stalled disk and gave
that directory up, as documented, and the scenario lacked the operator's restart. Each of the eight mutations fails its test.

Real processes had 32 MiB of memory and one topic. librdkafka sent small and 4 KB records, and 1 KB with idempotence, beside kafka-python with its own client ID: 1 MB/s per partition. Each row
is one run of a 60 s fault on a busy machine. None had an inversion, a duplicate or a failed send.

| Version | Fault | Moves of the leader | Slowest acknowledgment without idempotence | Timestamp lookup; replay of about 30,000 records |
|---|---|---|---|---|
| Before | Reads and writes stall | 2: after 34 s, and back | 15,414 ms | After the move |
| Bypass | The same | 0, 0 | 118, 135 ms | 0.04 s; 0.26 s |
| Bypass, four brokers | Writes at 40 KB/s | 0 | 84 ms | 0.13 s; 0.86 s |

A first throttled run had records that compressed to nothing, so the disk kept up and no bypass started.

The command below had no leader change and no violation. The partitions that the stalled broker led had a p99 of 33 ms, and 46 ms during the backfill; it was 49 ms before the fault.

```sh
bin/runflat bench run --rate 3000 --partitions 30 --controllers 1 --producers 2 --groups 2 --warm-up 8s --duration 80s --non-idempotent \
  --node-property storage.memory.bytes=33554432 --fault stall-all,node=1,at=3s,for=60s --replay-at 45s
```

A second run, with `retries=0`, killed a follower during the bypass and the stalled broker during its backfill. It had no violation. Writes were refused or waited for the 13 s in which only one disk worked.
