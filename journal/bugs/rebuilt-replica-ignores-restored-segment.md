# A rebuilt replica ignored a restored segment

**Found by** a tester (a model). A broker started with an empty disk while a range was lost, and became the leader. After the segment was restored
on a follower, it answered `CORRUPT_MESSAGE` for records that both followers held, until it restarted.

**Cause.** The repair sweep retries lost ranges, but started only when a replica opened or found a corrupt or stale range. A loss that the backfill
declared, or that the leader sent to a follower, started none.

**Fix.** `DamageTracker` reports every new lost range to the log's listener, and `Replica` then requests a repair.

**Tests.** `BackfillTest.copiesARestoredSegmentAfterDeclaringItsRangeLost` and `RepairTest.followersThatReceivedALostRangeCopyARestoredSegment`.
Both failed without the fix.

**Cost.** Such a replica asks its peers for each lost range every 5 s, as the other replicas do.
