# A full follower never freed its space

A tester (a model) filled the disk of a backfilling broker and lowered the retention, and the directory stayed full.

**Cause.** Retention stopped at the absent range, and a full follower outside the ISR has no stream that brings the log start.

**Fix.** `LogStartPoll` asks the leader every 2 s while the directory is full, with an empty range request. A subscription was rejected, because it would skip and append on the full disk.

**Tests.** `RetentionTest.fullFollowerOutsideTheIsrAdoptsTheLogStart`.

**Cost.** One short connection per replica of a full directory and poll, at most two at once per shard. No protocol change.
