# A quarantine keeps a half-full directory from being refilled

**Found by** a tester (a model). After a damaged checkpoint, the backfill stopped at 0 B/s and all partitions stayed under-replicated.

**Cause.** The quarantine waited for complete replicas, and their backfill waited for its space.

**Fix.** While its directory has no spare space, a replica that has reached its leader reads its absent ranges from each of two complete, undamaged ISR members and verifies every batch. That counts in place of a complete local copy. A full replica subscribes to skip to the high watermark. The peers' flags alone do not count, since corruption may be latent.

**Tests.** `FullQuarantineTest`, and the lost checkpoint of the simulator's `DISK_SPACE` scenario.

**Cost and limits.** Those ranges cross the network three times. A partition with two replicas still needs added space.
