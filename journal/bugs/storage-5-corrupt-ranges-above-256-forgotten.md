# Corrupt ranges above 256 were forgotten

**Found by** a tester, which is a model.

**How it showed.** After 521 corrupt sectors, the cluster reported itself healthy while `log verify` could read only 112 of 136 MB.

**Cause.** The set of ranges dropped its highest at the limit, and the scrub had already passed it.

**Fix.** Above 1,024 corrupt ranges, the nearest are merged. Lost ranges have no limit, since a merge would declare other offsets lost.

**Test.** `OffsetRangesTest.forgetsNoDamageAboveTheLimit`, which replaces a test that required the drop.

**Cost.** Above the limit, intact offsets between two ranges are unreadable on that replica until they are repaired or scrubbed.
