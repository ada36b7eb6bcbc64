# One stalled disk reordered records

A tester (a model) stalled each disk for 4 s. librdkafka, and kafka-python with its own client ID, stored records out of order.

**Cause.** The stall moved the leaderships, and these clients reorder at any move. By reading, librdkafka's 31 duplicates in one run were batches that
were replicated but uncommitted at the election: they get `NOT_LEADER_OR_FOLLOWER`, and the new leader keeps them. That was not confirmed in a run.

**Fix.** The controller no longer forces a handover whose only reason is a degraded disk, and withdraws it when the disk recovers. The leader defers
it while a connection that has sent it a batch without a producer ID is open, whatever the client. It gives way after writes have been blocked for
15 s, because the refusals that follow would reorder too.

**Tests.** `SlowLeaderDiskTest`, and `FencingTest.leavesAHandoverForADegradedDiskToTheLeaderAndWithdrawsItOnRecovery`.
`ControllerFailoverTest.resumesHandoverOfPreviousTerm` now starts its handover with a full disk, under the same limits.

**Cost.** While such a partition's leader has a degraded disk, its cold reads wait for that disk, no substitute replaces it, and a second slow disk
delays its commits. Its writes are limited to that disk's rate once the memory is full. The rule needs cluster version 3.

One run each of the command below, on four saturated cores, gave these p99 times until delivery, for the partitions that the faulty broker led. They
are noisy: outside the faults, the p99 was 174 and 196 ms.

| Fault | Release 0.2.0 | With the deferred handover and the [wait for a first batch](clients-2-reorder-after-idle-handover.md) |
|---|---|---|
| During the stall | 545 ms | 156 ms |
| After the stall | 108 ms | 249 ms |
| Graceful stop | 118 ms | 259 ms |

```sh
bin/runflat bench run --rate 3000 --partitions 6 --producers 1 --groups 1 --warm-up 6s --duration 24s --non-idempotent \
  --producer-property acks=1 --fault stall,node=1,at=2s,for=4s --fault stop,node=3,at=18s,for=3s
```
