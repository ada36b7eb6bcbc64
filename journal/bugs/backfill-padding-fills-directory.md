# A backfill's padding fills a directory

**Found by** the simulator: `DISK_SPACE` seed 25 at 4f8acdf7. During an outage of the store, a follower's directory stayed full, so its replica of another topic left the ISR. Nothing is lost.

**Cause.** The free space is measured every 100 ms, and in between a backfill subtracts its writes from the spare space. It subtracted the data, but each append is padded to a block.
With 124,672 spare bytes, 29 responses of 4,598 bytes counted as 133,342 bytes, and took 262,144 with the segments' headers. The first guess, that the backfill ignores the spare space, was wrong: it paused at -8,670 counted bytes.
Seven index files (28,672 bytes) and two new shared files (139,264 bytes) followed uncounted. The sum exceeded the margin of 262,144 bytes.

**Fix.** `ReplacementWriter` subtracts the growth of the segment file.

**Tests.** `LogRangesTest.copyConsumesSpareSpaceForItsPadding`. At 4f8acdf7, seed 25 passes once each append counts as whole blocks. Later commits give that seed another schedule.

**Cost and limits.** None measured. Index files and new shared files still count only from the next measurement. Shared files are sparse, but the simulated file system charges their whole size.
The real margin is at least 32 MiB, and the bug was not shown on real processes.
