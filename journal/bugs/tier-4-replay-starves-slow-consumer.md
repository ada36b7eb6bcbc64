# Other replays starved a slow consumer's evicted partition

A tester (a model) found it on real processes. Beside two replays of 100 partitions, 0 or 1 of 15 polls of a consumer with 3 s per poll had records of its evicted partition.

**Cause.** As [on disk](apps-5-slow-consumer-never-gets-cold-partition.md): the Fetch did not wait, and a shortage of memory dropped the chunk after 1 s. The [earlier fix](waits-for-the-object-store.md) had only kept the chunk longer while memory was free.

**Fix.** The same rule for the disk, the store, peers and the scans of summarized aborts. See [cold reads](../decisions/cold-reads.md).

**Tests.** `FetchProgressTest`, whose `stalledSourceDelaysLiveRecordsOnceAndNoOtherSource` checks that tail reads still do not depend on the store.

**Cost.** When the store stalls, such a consumer's live records are delayed by 500 ms, at most once per shard.
