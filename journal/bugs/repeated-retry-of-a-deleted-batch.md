# A second retry of a deleted batch got a sequence error

**Found by** the simulator: seed 701803 on `c4999c1d`, after its check of sequence errors lost an exemption. It was not run on real processes.

**Cause.** A Java producer retried a stored batch whose successors were acknowledged, and sent four new batches behind it. The response was lost, and retention deleted the original. At the next retry it was neither in the log, nor among the last five batches now or at an election. After `OUT_OF_ORDER_SEQUENCE_NUMBER`, the client renumbers its unacknowledged batches, which are then stored twice.

**Fix.** The leader remembers the result of each such producer's last retry, and returns it for the same sequence and checksum. The Java producer sends new batches only behind its last retry, so one entry suffices.

At first a new leader lacked the entry. Now the streams copy it to the followers ahead of the later batches, and a new leader keeps the entries whose batches its log has received. They are only in memory, so a restart of all replicas loses them. `DUPLICATE_SEQUENCE_NUMBER` was not used because it [acknowledges unverified content](../decisions/append-admission.md).

**Tests.** `LateRetryTest.deletedBatchKeepsItsResultAfterNewBatchesFollowedItsRetry`, `deletedBatchKeepsItsResultOnANewLeaderAfterNewBatchesFollowedItsRetry`, `lastRetryReachesARestartedReplicaThroughAnotherLeader` and `LastRetriesTest`. `otherRecordsAtTheSequenceOfARetriedBatchAreRejected` guards the fix, and also passes without it.

**Cost.** One more checksum per retry, and up to 1,024 entries per replica.

**Still open.** `LateRetryTest.lastRetrySurvivesARestartOfAllReplicas` is expected to fail.
