# Backfill was counted as repaired damage

**Found by** a tester (a model). After a graceful restart of a broker that had missed 10 MB, `runflat_repaired_ranges_total` was 2, with no damage.

**Cause.** `FetchSweep` recorded the metric's probe for every plan, including backfill and fetches for readers.

**Fix.** `RepairPlan` records it, and only for a corrupt or lost range. A stale range of a compacted log is intact and does not count.
The probe in `FetchSweep`, which the simulator requires, is now `replication.range_fetched`.

**Tests.** `TailJoinTest.fetchOfAnAbsentRangeIsNotCountedAsARepair`. `LogReconciliationTest.repairsCorruptSegmentFromPeer` shows that a repair still counts.

**Cost.** None.
