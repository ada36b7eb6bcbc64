# A replaced leader denied acknowledged records in lookups and DeleteRecords

A tester (a model) cut a leader off from the other nodes. During its lease, `offsetsForTimes` returned null for a record that its successor had acknowledged,
and `deleteRecords` failed with `OffsetOutOfRangeException`.

**Cause.** Only the queries for the end offset and the maximum timestamp asked for a confirmation. The others trusted the lease.

**Fix.** "No such record", OffsetForLeaderEpoch, and DeleteRecords for offset -1 or above the high watermark all go through `LeaderCall.confirmLeadership`, and fail retriably without it.

**Tests.** `OffsetQueryTest.replacedLeaderDeniesNoRecordDuringItsLease`.

**Failed attempt.** Confirming every DeleteRecords refused deletions that could have committed, while a follower and the active controller were cut off.

**Cost.** These requests take a round trip to the followers, polled each millisecond at first.
