# A foreign block in a segment of format 1 or 2 was served

**Found by** a model, as the remainder of [a tester's find](storage-6-misdirected-write-is-served.md).

**Cause.** Such a segment has no trailers. A batch that lay wholly in the foreign bytes and had the expected offset and epoch was served, even if the next batch was cut or the index contradicted it.

**Fix.** The index is salted with the segment's ID. Before the scanner accepts a batch of an old segment, it verifies every batch between the surrounding index entries, and compares their highest timestamp with the entries.
Foreign bytes fail that if they begin or end within a batch, or change that timestamp. The interval then counts as corrupt, and peers repair it.

**Tests.** `RepairedVersion1Test`: `foreignBlockAfterTheFirstIsNotServed`, `batchesBeforeACutBatchAreNotServed`, `foreignBlockThatCutsNoBatchIsNotServed`. `batchesBeforeAReplacedRangeStayReadable` also passed before.
As a check for false findings, 0.2.0 wrote 484 MB of plain, compressed, large and compacted batches with unordered timestamps. A real broker with the fix served the same records and reported no damage.

**Cost.** Only for old segments, and not measured: each read also loads the index and at least one interval of 128 KiB, and checksums it twice. A corrupt range starts at the index entry before the corrupt batch,
so up to 128 KiB more is unreadable if no replica has a good copy.

**Still open.** The foreign bytes have equal offsets, epochs and sizes, cut no batch, and leave the highest timestamp at each index entry unchanged; or the index is lost too.
Every file is then what the old release would have written for the foreign records, so no local check can tell the two apart. `foreignBlockWithEqualTimestampsThatCutsNoBatchIsNotServed` is expected to fail.

| Not built | Why |
|---|---|
| Checksums recorded at the first scrub, or a rewrite at the upgrade | They would certify a block that is already foreign. They would catch a later misdirected write, for a new kind of file or a copy of all data |
| Producer sequences | The directory remembers five batches per producer, and none without idempotence |
| Comparing each cold read with a peer | It needs a third copy to decide, and stops reads while peers are down |
