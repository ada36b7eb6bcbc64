# Timestamp lookups failed while every replica had an absent range

A tester (a model) restarted each of three nearly full brokers. `offsetsForTimes` and `MAX_TIMESTAMP` then returned `KAFKA_STORAGE_ERROR`.

**Cause.** An absent range may have any timestamp, and each replica had to answer the whole query alone.

**Fix.** A failed search returns the offset that it reached, and the next ISR member continues there. The maximum is found by a series of such lookups. A leader now asks its peers after any failure, also at a lost range.

**Tests.** `FailoverReadTest.lookupContinuesAcrossTheAbsentRangesOfAllReplicas` and `maximumTimestampIsFoundInAnyAbsentRange`.

**Cost.** Eight more bytes in a failed response, which earlier releases ignore. Their own failures make no progress.
