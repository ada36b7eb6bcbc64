# An offset expired seconds after its subscriber left

A tester (a model) restarted two consumers of one group 8 s apart. The second one's offset, last committed longer ago than the retention, was gone, and it skipped a record.

**Cause.** For a group with members, only the commit time counted. Nothing recorded when a topic lost its last subscriber.

**Fix.** The stored membership's timestamp, which a stable group did not use, is now the last time at which the group became empty or gave up a topic. No offset's retention starts before it.
Older entries hold their write time, which is later and therefore safe, so the format is unchanged. Using the time of the last rebalance would have kept abandoned offsets for good.

**Test.** `OffsetsTest.retainsAnOldOffsetForTheRetentionTimeAfterItsLastSubscriberLeaves`.

**Cost.** The time is per group, so giving up one topic also delays the expiration of those that were given up earlier.
