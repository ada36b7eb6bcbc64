# A long poll missed its wake-up

A tester (a model) found it on real processes. With `fetch.min.bytes=1000000`, some Fetches returned only after their 10 s, although 15 MB had been acknowledged.

**Cause.** A partition signaled the Fetch only if its shard's queue had been empty. During a pass of several slices it is not, and the pass covers only the partitions that were queued at its start.

**Fix.** The first change after each slice signals, whatever the queue holds.

**Test.** `FetchProgressTest.changeDuringAPassWakesTheLongPoll`.

**Cost.** None measured.
