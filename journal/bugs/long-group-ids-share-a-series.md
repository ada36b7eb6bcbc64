# Long group IDs shared a metrics series

**Found by** a model, as a lead that a unit test confirmed.

**How it showed.** Two group IDs with the same first 255 characters and the endings `Aa` and `BB` had one series of `runflat_group_committed_offset`, with the offset of one of them.

**Cause.** The shortened label ended with `String.hashCode`.

**Fix.** It ends with 128 bits of the ID's SHA-256 digest.

**Test.** `MetricsCollectorTest.longGroupIdsWithOneHashCodeHaveSeparateSeries`.

**Cost.** The labels of such groups change once, and are 24 characters longer.
