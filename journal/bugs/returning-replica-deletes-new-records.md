# A replica from before a forced election deleted new records

A tester (a model) started a replica of the discarded history before the leader, and all replicas lost 21,000 records.

**Cause.** A backfill adopted the log start of any peer that answered. That start counted offsets of the discarded history.

**Fix.** After a forced election, `RangePeers.hasSameHistory` accepts a log start only from an admitted ISR member, and only if the local log has followed that election. An answer to an `ExpiryQuery` can only
delay a purge, so it needs no such rule.

**Tests.** `RetentionTest.backfillAdoptsNoLogStartFromBeforeAForcedElection`.

**Cost.** After a forced election, a range that only a peer outside the ISR has deleted stays absent until that peer joins, or retention passes it.
