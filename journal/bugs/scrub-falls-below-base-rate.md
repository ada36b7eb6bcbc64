# The scrub ran at 4.7 MiB/s instead of 32

**Found by** a tester, which is a model, with 8 shards and one large partition. It came with the [fix for latent corruption](latent-corruption.md).

**Cause.** A shard whose retention needed more than an equal share of the base rate used only that need, although the other shards left the base rate unused.
The rate of a log at `retention.bytes` also fell as the log aged during a pass.

**Fix.** Each read uses the shared rate or the shard's own, whichever delays it less. The own rate does not fall during a pass.

**Tests.** `ScrubTest.onlyShardWithDataScrubsAtTheBaseRateOfTheDirectory`. `shardGetsTheRateOfItsRetentionWhileAnotherUsesTheBaseRate` also passed before.
`defaultRateVerifiesAFullDirectoryWithinTheRetention` accepted 1.6 times the retention for a log that is limited by size. It now accepts the retention, and measured 1.35 times that before the fix.

**Cost.** A directory can read at its base rate plus the needs of its shards, at the lowest weight of the background budget.
