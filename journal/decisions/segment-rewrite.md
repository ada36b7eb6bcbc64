# The scrub rewrites segments without trailers

**Problem.** A misdirected write into a segment of 0.1.0 or 0.2.0 is [served](../bug-foreign-block-in-old-segment.md) if it matches the index. With unlimited retention, that risk never ends.

| Option | Result |
|---|---|
| Reject such a directory | Breaks the promise that every released format opens |
| Rewrite at start-up | A broker with 19 TB would be down for days |
| Store checksums in a new kind of file | No copy, but a second verification path for good |
| Rewrite in the scrub (chosen) | Uses the reader and the atomic replacement that repairs use, and the scrub's rate. It needs no stored progress, because each segment says whether it has trailers |

A log is verified first and rewritten afterwards, so damage is known and stays in the old file for the repair. That costs one more read, once.
A lost range keeps its old file until it expires.

**Races.** The copy is published only if the old segment still provides all of its offsets. Otherwise it could undo a compaction or a repair that finished during its sync.
It stops when the directory has less than two reserves free, so it never makes one full.

**Not deleted.** The design wanted to drop the index verification of old segments. They are read until their rewrite, and the rewrite relies on that verification, so it stays.

**Limit.** A block that is foreign before the rewrite gets valid trailers. I looked for anything else that covers those bytes. The WAL is overwritten, and the producer table has at most five checksums per producer.
A peer's copy shows a difference, but not which side is right; a vote needs three reachable, equally compacted copies, and a read of all data on each.
The files equal those of an intact log with the other records, so `SegmentRewriteTest` expects them to be served.
