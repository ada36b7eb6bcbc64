# A misdirected block was served as another topic's records

**Found by** a tester, which is a model.

**How it showed.** With the first block of one topic's segment written over another's, consumers got the wrong topic's records without an error.

**Cause.** Nothing tied a plain batch or a compressed block to its segment, and no reader checked the segment's header.

**Fix.** In format version 3, each is followed by a checksum of its header, salted with the segment's ID. A segment of an earlier format counts as corrupt if its header has another ID.

**Test.** `MisdirectedWriteTest`, `RepairedVersion1Test.segmentWithTheHeaderOfAnotherIsNotServed`.

**Cost.** Format version 3, 4 bytes per plain batch or block, and one more 4 KiB read per query of an old segment. For a foreign block after the first of an old segment, see [the later fix](foreign-block-in-old-segment.md).
