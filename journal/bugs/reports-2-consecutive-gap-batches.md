# Consecutive gap batches crashed kafka-go

A model reported a panic of kafka-go 0.4.51 on a compacted topic whose superseded records span two leader epochs.

**Cause.** Fetch omitted only leading gap batches, and kafka-go cannot skip two batches without records in a row.

**Fix.** Fetch omits every gap batch. A result without records has one, so that the client advances.

**Tests.** `FetchGapTest.sendsAGapBatchOnlyBeforeTheHighWatermark`.

**Failed attempt.** Filtering only the ranges that consist of one gap passed the unit test but not the reproduction: the log also delivers gaps within a range.

**Cost.** Fetch reads the header of each batch that it returns.
