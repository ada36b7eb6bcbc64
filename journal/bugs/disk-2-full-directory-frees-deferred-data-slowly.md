# A full directory frees deferred data at 0.5 MB/s

**Found by** a tester (a model). 60 s after a topic was deleted, the directory was still full.

**Cause.** The sorter demanded the copy reserve a second time, so a nearly full volume never sorted or scrubbed its deferred data. A second component collected garbage with one read per batch.

**Fix.** The sorter does both. A collection takes the oldest segments that fit, may use the reserve, and is unpaced without spare space. See [the decision](../decisions/reclaiming-space.md).

**Tests.** `SegmentSorterTest.fullDirectoryFreesADeletedLogWithFewReads` and `nearlyFullDirectorySortsWithoutBecomingFull`. The latter replaces a test that asserted that no sort starts.

**Cost and limits.** Live latency rises during such a collection. A nearly full volume without excess garbage sorts only while its oldest shared files hold deferred batches.
