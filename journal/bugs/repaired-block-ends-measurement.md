# A slowly repaired block suspended size retention

**Found by** a tester (a model). It was a regression of the measurement that a leader makes while keys are within `min.compaction.lag.ms`.

**How it showed.** A log stayed at 40 MB under a limit of 8 MiB after a repair that took 3 s.

**Cause.** The measurement dropped the ranges before the corrupt one but kept its start offset, so the repair started no new one.

**Fix.** The start offset rises with the dropped ranges.

**Test.** `RetentionTest.measurementThatEndedAtACorruptRangeIsRepeatedAfterItsRepair` fails without the fix.

**Cost.** One more measurement after such a repair.
