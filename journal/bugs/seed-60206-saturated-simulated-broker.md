# A saturated simulated broker stayed demoted

**Found by** simulator seed 60206 on `242ed23e`: broker 4 was demoted twice for `SLOW_PROCESS` after the last fault, so the cluster was not fully replicated within 60 s.

**Cause.** Its only shard had drawn up to 486 µs per task, and lagged by 26 to 31 ms whenever it led partitions. The others lagged by at most 6 ms, so the demotion followed its rule.
Simulated loops report no CPU time, which disables the tolerance for a loaded broker. With half of that latency, the seed passes.

**Not changed.** The product is right here, and the simulator's check stays as strict. This occurred in 1 of 65,000 seeds.
