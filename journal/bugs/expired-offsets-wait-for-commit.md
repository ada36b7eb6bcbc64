# A fetch of expired offsets waited while the partition could not commit

A known issue, from a review by a model. It was not run on real processes.

**Cause.** The leader raised its log start although too few replicas could commit that. Those offsets could then be neither read nor reported as deleted.

**Fix.** Records do not expire while the partition refuses writes for too few replicas, unless a replica's directory is full.

**Tests.** `RetentionTest`: `expiredRecordsStayReadableWhileTooFewReplicasCanCommitTheirDeletion` and `fullDirectoryDeletesExpiredRecordsWithoutACommit`.

**Cost.** Such a partition keeps and serves its records beyond their retention. It does not grow meanwhile.

**Still open.** The fetch waits if a directory is full, or if the deletion precedes the detection of the fault. Storage would have to keep serving the offsets below an uncommitted log start.
`LogStartTest.expiredOffsetIsReadableOrReportedAsDeletedWhileNothingCommits` is expected to fail.
