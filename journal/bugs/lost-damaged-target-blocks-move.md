# A lost broker's last damage report blocked a reassignment

Found by a model, by reading. A reassignment keeps an undamaged old replica while a target is damaged. A lost broker never withdraws its report, so a move that did not need that broker never completed.

**Fix.** `PartitionInfo.isReassignmentAwaitingRepair` ignores the absent targets if the move can complete without them. At least `min.insync.replicas` targets must be in the ISR, and all of those must be complete and undamaged.

**Test.** `LostReplicaTest.moveCompletesWithoutALostRetainedReplicaThatReportedDamage`.

**Cost.** None measured.
