# A `compact,delete` topic filled its disks, which stayed full

A known issue: a topic that was written faster than it was compacted exceeded `retention.bytes` many times.

**Cause.** Only compacted bytes count for the limit. A pass waited for the background budget, rewrote ranges that retention would then delete, and could not write to a full directory.

**Fix.** See [size retention](../../docs/concepts/compaction.md#size-retention). Counting uncompacted bytes was rejected, because it [deletes latest values](cleanup-1-restart-deletes-compacted-keys.md).

One run each with three brokers and an unpaced producer on three cores, volumes of 500 MiB, `retention.bytes` of 8 MiB and `segment.bytes` of 2 MiB, for 25 s:

| | Written | Largest log | Log after the load |
|---|---|---|---|
| Before | 309 MiB, and then every write was refused | 294 MiB | 294 MiB |
| After | 1,337 MiB, with refusals in between | 285 MiB | 12 MiB |

**Still open.** Producers are not slowed down, so a log still exceeds the limit while they outrun the compaction thread. The disk can fill until the next pass. `RetentionTest.logThatOutrunsCompactionStaysNearRetentionBytes` is expected to fail.
Refusing writes at that test's bound was rejected without an implementation: a pass becomes due only just below it, so a large log would refuse writes for most of each pass, even with free space.

**Tests.** `RetentionTest`: `laggingLogIsDeletedBySizeWhileTheBackgroundBudgetIsExhausted` and the three `fullDirectory` tests.

**Cost.** While a log lags, compaction competes with live traffic, and a leader reads the retained ranges once more per pass.
