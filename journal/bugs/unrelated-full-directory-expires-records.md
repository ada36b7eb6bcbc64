# An unrelated full directory makes expired offsets unreadable

**Found by** a model, as a lead. A unit test confirmed it; it was not run on real processes.

**Symptom.** A partition that cannot commit deleted its expired records, so [a fetch of them would wait](expired-offsets-wait-for-commit.md), although none of its directories was full.

**Cause.** `ReplicaState.hasBrokerWithFullDirectory` matched every directory of the replicas' brokers.

**Fix.** It matches the recorded directory of each admitted replica. For other replicas, whose directory is unknown, any still counts. No known cost.

**Test.** `RetentionTest.expiredRecordsStayReadableDespiteAFullDirectoryWithoutTheirReplica`.
