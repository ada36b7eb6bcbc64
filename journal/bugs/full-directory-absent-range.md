# A compacted replica with an absent range kept its directory full

**Found by** a tester, which is a model, with plain use on small loop volumes.

**Causes.** A lagging follower skips to the high watermark and has an absent range. Backfill pauses within one reserve of a full directory, and compaction applied keys only across consecutive ranges. So the records before the absent range stayed, although later ones superseded them. Likewise, a full follower outside the ISR never learned of the records after its log end.

**Fix.** While the backfill lacks space, a pass maps the keys of the absent range from a peer's batches, and stores none of them. It accepts only what a backfill could store, so it refuses a copy without the tombstone of a held value. Purges still wait until the range is held. The repair of a stale range may use the reserve. A full follower of a compacted topic skips to the high watermark once a minute, which makes the missed records an absent range.

**Rejected.** A backfill into the reserve stops once the range's new keys fill it. Applying only the held keys misses those in the range, and could not raise the clean offset. Copying a peer's compacted ranges depends on that peer's passes.

**Tests.** `FullDirectoryCompactionTest.removesRecordsThatAreSuperseded*` and `freesTheSpaceForAPausedBackfill`, `CompactionTest.fullReplica*`, and `no-purged-map-check` of the models. On real processes with a loop volume of 400 MiB, one run each:

| Smaller values were written | Before | After |
|---|---|---|
| While the follower was down | Full at the end of the run, after 60 s | In the ISR after 10 s |
| After it became full | Full at the end of the run, after 100 s | In the ISR after 50 s |

**Cost.** The absent range crosses the network twice, the first time without segment compression, while the pass holds the broker's compaction thread. A directory that stays full rewrites each compacted log that its leader still writes, up to once a minute. The range request has a new purpose, so the fix needs cluster version 3. No key is applied across a lost range.
