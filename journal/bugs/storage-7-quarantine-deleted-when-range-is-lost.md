# The quarantine was released when its range was declared lost

**Found by** a tester, which is a model.

**How it showed.** A leader declared its absent ranges lost, and another broker deleted the quarantined segments with those records, in 3 to 5 of 18 partitions.

**Cause.** The loss made the leader complete and damaged, and completeness reached the metadata first.

**Fix.** A replica with a lost range reports itself complete only once its image shows the damage. That also covers `check-restart` and reassignments. A release further needs the broker's own replica to be complete and undamaged.

**Test.** `BackfillTest.leaderWithALostRangeIsCompleteOnlyOnceItsDamageIsInTheMetadata`, `QuarantineTest.filesStayUntilTheReplicaIsComplete`.

**Cost.** Quarantined files stay until the backfill ends.
