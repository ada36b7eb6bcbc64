# The retry of a compacted batch lost its `LogAppendTime`

A tester (a model) got the original offset with `log_append_time_ms` = -1.

**Cause.** The time was read from the log, and only from a batch that was still whole.

**Fix.** The producer's row keeps the time of each batch. Rows from earlier releases use the header of a shortened batch.

**Tests.** `LateRetryTest.deletedBatchKeepsItsLogAppendTime`.

**Cost.** 40 more bytes per row in a log with `LogAppendTime`.
