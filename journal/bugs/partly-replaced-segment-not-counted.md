# `retention.bytes` did not count a partly replaced segment

**Found by** the simulator: seed 3047 of `PERMANENT_LOSS` on `048edf7e`, and seeds 701067 and 701925 on `c4999c1d`. In the first two, a copy had replaced the first part of a segment. The third has the same symptom and was not traced.

**Cause.** The rest of such a segment [counted as 0 bytes](storage-9-repair-makes-retention-delete-early.md), because only an estimate of its size was known. A log exceeded its limit by up to one segment for each.

**Fix.** `PartialExtentSizes` reads the rest once, under the background budget, and retention counts the bytes read so far. Subtracting the replacement from the segment's size was rejected: it is wrong after a truncation, and does not divide the rest between two parts.

`RetentionChecker` used the replica's estimate, which was 5,189 bytes instead of 4,661 in seed 3047, so it could demand a deletion that is not due. It now uses the size of the committed batches, with the same limit.

**Tests.** `RetentionSizeTest.restOfAPartlyReplacedSegmentCountsExactly`. `measuredBatchesDoNotCountAgainAfterTheirReplacement` guards the new mechanism, and also passes without it.

**Cost.** With `retention.bytes`, each replica reads a partly replaced segment once per restart, and again after another replacement in it.
