# A rejoining replica evicted the last good copy of an uploaded range

A tester (a model) forced the election of a replica that held no uploaded record, while one object was corrupt or the store was down. The other replicas returned and deleted their copies, so the records were lost or unreadable.
The bug was in no release.

**Cause.** A log that was not admitted evicted all that its head covered, in case the topic [had once been compacted](old-disk-serves-deleted-key-after-eviction.md). The eviction of one stale segment also took every other covered one.

**Fix.** Only stale offsets are evicted early, so a log that was never compacted follows its local retention. A log that has skipped a remote range now stores its leader's purge offset in the hole, which replaces the blanket eviction.

**Cost.** The former bug is open again where no leader knows the purge offset.

**Tests.** `UploadImportTest.replicaThatRejoinsAfterAForcedElectionKeepsItsCopyOfTheUploads` and `RemoteRangesTest.evictsNoSegmentAboveTheStaleRange`.
