# `retention.bytes` is applied before a backlog is fully compacted

**Found by** a model, by reading. It is open.

**Cause.** A pass whose key map fills measures and cleans only the offsets that it has mapped. Retention counts those bytes, although later tombstones or smaller values may shrink them.

On the simulated cluster, with 221 values of 200 bytes, then 220 tombstones of 69 bytes, and `retention.bytes` of 20,000:

| Compaction | Log start |
|---|---|
| After all writes, with a map that takes all keys | 0 |
| After all writes, with a map of 192 keys | 80 |
| During the writes | 180 |

So the compacted log did exceed the limit at some log end, and timely compaction deletes more. If the limit was set only after the tombstones, a latest value is deleted although the fully compacted log never exceeded it under that setting.

**Rejected, without an implementation.** Counting nothing until the backlog is clean suspends retention on a log that [outruns compaction](bug-compacted-log-outgrows-retention-bytes.md). Scanning the rest of the backlog for the mapped keys reads it once per pass, and misses the keys of earlier passes.

**Tests.** `RetentionTest.backlogThatCompactsBelowRetentionBytesInSeveralPassesIsNotDeleted` is expected to fail.
