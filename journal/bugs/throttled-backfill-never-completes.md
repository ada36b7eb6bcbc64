# A throttled backfill discarded its data every 30 s

**Found by** a tester (a model). A drain of four partitions at 100 KiB/s completed no move in 313 s.

**Cause.** The write timeout was canceled only while no request was open. The next request overlaps the write, so a throttle wait of 30 s counted as a stalled disk, and the file was discarded.

**Fix.** The completion of the last pending write cancels the timeout.

**Test.** `BackfillTest.throttleThatExceedsTheWriteTimeoutDiscardsNoData` fails without the fix.

**Cost.** None.
