# A segment that was restored on a follower was not used

**Found by** a tester, which is a model.

**How it showed.** Consumers kept getting `CORRUPT_MESSAGE` although a follower had the restored file.

**Cause.** Only a consumer's read made a replica read a corrupt range again.

**Fix.** Each shard rereads the start of one corrupt range per tick, and each log's ranges at most once a second, whatever its role.

**Test.** `ScrubTest.restoredSegmentIsUsedWithoutAReadOrAScrub`.

**Cost.** Up to ten reads a second per shard while a log is damaged. With hundreds of corrupt ranges, a restore takes a tenth of a second for each to be noticed.
