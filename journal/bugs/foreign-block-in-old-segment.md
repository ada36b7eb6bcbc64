# A foreign block in a segment of format 1 or 2 was served

**Found by** a model, as the remainder of [a tester's find](storage-6-misdirected-write-is-served.md).

**Cause.** Such a segment has no trailers. A batch that lay wholly in the foreign bytes and had the expected offset and epoch was served, even if the next batch was cut or the index contradicted it.

**Fix.** The index is salted with the segment's ID. Before the scanner accepts a batch of an old segment, it verifies every batch between the surrounding index entries, and compares their highest timestamp with the entries.
Foreign bytes fail that if they begin or end within a batch, or change that timestamp. The interval then counts as corrupt, and peers repair it.

**Tests.** `RepairedVersion1Test`: `foreignBlockAfterTheFirstIsNotServed`, `batchesBeforeACutBatchAreNotServed`, `foreignBlockThatCutsNoBatchIsNotServed`. `batchesBeforeAReplacedRangeStayReadable` also passed before.
As a check for false findings, 0.2.0 wrote 484 MB of plain, compressed, large and compacted batches with unordered timestamps. A real broker with the fix served the same records and reported no damage.

**Cost.** Only for old segments, and not measured: each read also loads the index and at least one interval of 128 KiB, and checksums it twice. A corrupt range starts at the index entry before the corrupt batch,
so up to 128 KiB more is unreadable if no replica has a good copy.

## Foreign bytes that match the index

They have equal offsets, epochs and sizes, cut no batch, and leave the highest timestamp at each index entry unchanged. Only peers can reveal them, and only the scrub [asked those](../decisions/segment-rewrite.md).
So they were served and copied until then. A batch that only one peer contradicted was certified by the rewrite, without a log line.

**Fix.** `AuditGate` lets a consumer, a follower, a backfill, an upload or compaction read such a segment only after an audit of those offsets, which the read starts. An audit ends before a batch without a majority.

**Tests.** `PeerAuditTest`. `foreignBatchIsNotServedBeforeTheAudit` had put its batch into a segment with trailers, which no audit covers, and now writes an old one.
`keepsABatchWithoutAMajority` expected the certification, and is now `neitherReplacesNorConfirmsABatchWithoutAMajority`.

**Cost.** Not measured: the first read of old data after a start reads it twice locally and once from a peer. With two replicas, a conflict stops reads of that batch on both.

**Limits.** A read does not wait for peers that are down, since a sole survivor must still serve and be copied. A timestamp lookup, and a peer's key map for compaction, read without an audit.
