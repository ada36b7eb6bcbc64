# A leader's slow disk stopped its uploads and filled its followers

A tester (a model) limited a leader's disk to 1 MiB/s. Its healthy followers were full after a minute, and a topic without a replica on that disk stopped.

**Cause.** Uploads paused during a WAL bypass, and afterwards waited for the slow disk's backfill. Followers evict only what is uploaded.

**Fix.** A leader with a degraded disk uploads from its peers, and adopts and replicates heads during a bypass. It does not move.

**Tests.** `FailoverReadTest.followersEvictWhileTheLeaderBypassesItsWal`, and `RemoteRangesTest.headOfABypassIsDurableOnlyWithTheOffsetsThatItCovers`, which replaces the test that a bypass rejects a head.

**Cost.** See [the decision](../decisions/disk-space-admission.md#costs).
