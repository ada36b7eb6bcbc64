# A compacted replica with an absent range kept its directory full

**Found by** a tester, which is a model, with plain use on small loop volumes.

**Cause.** A lagging follower skips to the high watermark and has an absent range. Backfill pauses when the directory is nearly full, and compaction applied keys only across consecutive ranges. So the records before the absent range stayed, although later ones superseded them.

**Still open.** `FullDirectoryCompactionTest.removesRecordsThatAreSupersededAfterAnAbsentRange` and `removesRecordsThatAreSupersededInAnAbsentRange` are expected to fail.
