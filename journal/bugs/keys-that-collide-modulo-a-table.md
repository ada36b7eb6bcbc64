# Keys that collide modulo a table's size occupied a worker for hours

Found by a model, by reading, and [left open](colliding-names-occupy-a-worker.md) on the assumption that the decoding timeout of 2 s covers it. Timing the codec's table showed that it does not.

| Keys | Time in the table |
|---|---|
| 4,000 that share a slot, in a table sized for 4,000 | 38 s |
| The same in a table sized for 4,001 | 27 ms |
| 65,536 consecutive hash codes, as a decoder adds them | 23.5 s |
| 65,536 numbered topic names, as a decoder adds them | 55 ms |

**Cause.** The table grows in one step, which no timeout interrupts, and which is cubic in the keys that share a slot. A table sized for *n* elements grows at the *n*-th, so sizing the tables of responses did not help.
By extrapolation, one Metadata request with 65,536 names took days, and needed no permission. A Produce request with 512 topics could stop a shard for 80 ms.

**Fix.** The elements of responses hash by identity, since a response is only iterated. For requests, `KeyScanner` now finds every table through the generated classes, and computes its cost from the real hash codes before it is built.
A request above about 1 ms goes to a worker, and one above about 0.7 s closes its connection.

| Rejected | Why |
|---|---|
| Random sizes for the tables of responses | Consecutive hash codes with 256 repetitions each collide in any size, and took 7.6 s |
| Decoding large arrays outside the generated code | Nested arrays and the positions of record batches would need a second decoder |

**Tests.** `CollidingKeysTest`, `KeyScannerTest`.

**Cost.** A second pass over the requests that have tables, but for Produce only above 32 topics. A manual assignment of over 16,000 partitions in one topic is refused; it took about as long as the timeout.
