# A repair made `retention.bytes` delete too much

A tester (a model) flipped one bit in a segment with uneven record sizes, and 4 of 22 MiB remained.

**Cause.** The parts of a partly replaced segment were sized by the segment's mean bytes per offset.

**Fix.** Such parts count as 0 bytes. File positions give no lower bound, because of padding. DescribeLogDirs keeps the estimate.

**Tests.** `RetentionSizeTest.repairOfUnevenBatchesDeletesNothingEarly`.

**Cost.** After a repair, a log can exceed `retention.bytes` by that segment until it is deleted.
