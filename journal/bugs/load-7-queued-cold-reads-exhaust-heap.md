# Lagging consumers queued disk reads until the heap was exhausted

A tester (a model) found it on real processes. The broker exited after 540 to 700 Fetches of 3,000 partitions each, at different offsets.

**Cause.** Every cold partition of every Fetch queued a read, first in the background budget and then in the cache. Neither queue had a bound, and the reads outlived their connections.

**Fix.** A session's reads are limited to what one response takes, charged to `fetch_sessions`, and canceled when it closes. The queues of each directory, the object store and the peers have a bound and skip canceled reads.
Only four reads per shard wait in the background budget. Lookups and the broker's own readers get every other turn. See [cold reads](../decisions/cold-reads.md).

**Tests.** `FetchProgressTest.fetchStartsFewReadsWhichEndWithItsConnection` and `ColdReadTest.queueIsBoundedAndDropsCanceledReads`.

**Cost.** While a queue is full, a partition gets no records and no error, and its next Fetch tries again.
