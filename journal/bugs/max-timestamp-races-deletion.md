# `MAX_TIMESTAMP` found no record while DeleteRecords ran

A tester (a model) deleted the record with the maximum timestamp during lookups. Up to 77 of 2,882 answered offset -1, with over 1,000 records left.

**Cause.** The search computed the maximum, and kept it after the log start had passed that record during a disk read.

**Fix.** [The fix for the same answer after a restart](cleanup-4-max-timestamp-after-restart.md) covers it: a search that finds nothing starts again if a deletion or
a compaction happened meanwhile.

**Tests.** `RetentionSizeTest.maxTimestampLookupRestartsIfTheMaximumIsDeleted`.

**Cost.** None known.
