# A replica counted as complete before the deletion of its absent range was durable

**Found by** simulator seed 1702: a committed offset was durable in only one slot.

**Cause.** Retention raised the log start above a follower's absent range while its disk lagged. The follower reported itself as complete, and its substitute was released. A power loss
then undid the new log start and restored the absent range. Only expired records were affected.

**Fix.** `RangeTracker` holds the contiguous durable offset until the new log start is durable, as it does for a replacement.

**Cost.** Such a replica becomes complete one sync later.

**Test.** `LogRangesTest.deletionOfAnAbsentRangeCountsAsContiguousOnlyOnceItIsDurable` fails without the fix.
