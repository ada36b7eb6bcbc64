# The scrub rewrites segments without trailers

**Problem.** A misdirected write into a segment of 0.1.0 or 0.2.0 is [served](../bugs/foreign-block-in-old-segment.md) if it matches the index. With unlimited retention, that risk never ends.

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
The files equal those of an intact log with the other records, so only peers can reveal it.

**The audit.** `PeerAudit` compares each batch with the peers before the rewrite. I had first rejected a vote, because it seemed to need three equally compacted copies and a read of all data on each. It needs neither.
One equal peer confirms a batch, so the second is asked only after a difference. Compaction only removes records, so batches with equal offsets and record counts must be equal; others cast no vote.

| Option | Result |
|---|---|
| Exchange digests | Less traffic, but a new message, and no comparison with a peer on 0.3.0 |
| Mark the range as corrupt and let the repair run | The next recheck finds the block intact and clears the mark |
| Read the peer's batches with the request that compaction uses, and replace the one batch (chosen) | No new message. The old data crosses the network once |
| Delay reads of old segments until the scrub's audit | A replay after the upgrade would wait for days, or for a peer that is down |
| A read audits its own offsets, with the peers that respond (chosen) | Closes the window while any peer with a good copy runs. The result is kept in memory, and certifies nothing |

The audit is tested on the simulated disk, with a valid foreign batch. It was not run against a real misdirected write.
