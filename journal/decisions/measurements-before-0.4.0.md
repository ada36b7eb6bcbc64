# Measurements and test tables from before 0.4.0

The manual had these sections until 0.4.0. Their figures were not measured again, and the names of tests may have changed.

## Soak

Each variant ran for an hour on `b3e85841`, on an 8-core AMD EPYC virtual machine, with 108,677,248 acknowledged records and no failed send.

| Restarts | Result | Highest anonymous memory of a broker, MiB | Most open files | Cluster's disk use, MiB |
|---|---|---|---|---|
| Yes, 108 | Passed | 1,707 | 118 | 7,117 |
| No | Passed | 2,149, level from minute 30 | 120 | 5,176 |

Under continuous metadata changes, a controller's live heap stays below 38 MiB with a few topics.

## Faults on separate machines

[`tools/fault-run`](../../tools/fault-run/README.md) checks the [guarantees](../../docs/concepts/guarantees.md) with Java and librdkafka clients on three controllers and six brokers. `7650b7f5` ran for 30 minutes
under 179 process, disk and clock faults, 13 network partitions and 10 power losses. Reassignments, temporary and permanent substitutes, backfill, retention, compression, compaction and follower reads were in use.

| Check | Result |
|---|---|
| P1 to P6, retention, compaction, committed offsets | No violation in 14,531,641 acknowledged records |
| Progress of librdkafka clients | Passed, without a [client deadlock](../bugs/librdkafka-deadlock.md) |
| Progress of Java clients | 39 of 40 histories passed. One reported `UNAVAILABLE` because the generator did not repeat a commit whose response was lost; [the offsets were stored](fault-testing.md#fourth-independent-check) |

## Mutations

`tools/mutations.toml` names the tests that fail for each mutation. For those below, the last column names the check that fails within 200 simulator seeds, if one does.

| Mutation | Failing test | Simulator |
|---|---|---|
| `wal-sync` | `RecoveryTest.staleFramesInRecycledFilesAreNotReplayed` | P6 |
| `durable-limit` | `LogLifecycleTest.writeInFlightCannotRaiseTheDurablePositionAboveATruncation` | Not run |
| `segment-sync` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | P6 |
| `checkpoint-sync` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | P6 |
| `recovery-sync` | `RecoveryTest.frameThatAKilledProcessLeftUnsyncedIsDurableAfterRecovery` | P6 |
| `wal-loss-detection` | `RecoveryTest.corruptFirstHeaderOfTheLastFileReplacesTheId` | Passes |
| `truncation-lowers-durable` | `LogLifecycleTest.writeInFlightCannotRaiseTheDurablePositionAboveATruncation` | P6 |
| `producer-rollback` | `IdempotenceTest.producerHistoryRollsBackWithTruncation` | P1 |
| `producer-snapshot` | `LogReconciliationTest.historyOfManyPiecesReachesAWipedFollower` | P3 |
| `follower-marker` | `CommitRuleTest.commitsNothingFromEarlierEpochBeforeItsOwnMarkerIsDurable` | P1 |
| `leader-marker` | `CommitRuleTest.leaderDoesNotCountItsWriteOfEarlierEpochThatCompletesAfterTheElection` | Passes |
| `durable-copies` | `CommitRuleTest.reportsTimeoutWithoutOffsetForAppendThatCommitsLater` | P6 |
| `lowest-received` | `CommitRuleTest.waitsForEveryIsrMemberAndRecomputesAfterShrink` | P1 |
| `isr-union` | `IsrProposalTest.waitsForProposedMemberUntilPartitionEpochChanges` | P1 |
| `target-copies` | `CommitRuleTest.completesReassignmentWithoutALostTargetOnceTheOthersHaveDurableCopies` | P6 |
| `duplicate-wait` | `IdempotenceTest.newLeaderRecognizesLastFiveBatches` | P1 |
| `subscription-leader-epoch` | `CommitRuleTest.leaderOfEarlierEpochDoesNotServeFollowersOfItsNextLeadership` | Passes |
| `divergence-check` | `LogReconciliationTest.convergesAfterElectionsWithoutWrites` | Passes |
| `admission-durable` | `IsrProposalTest.admitsWipedFollowerOnlyWhenCommittedDataIsDurableOnIt` | P6 |
| `admission-received` | `IsrProposalTest.admitsNoFollowerThatFellBehindTheHighWatermarkAgain` | P1 |
| `admission-partition-epoch` | `IsrProposalTest.admitsNoFollowerOnReportFromEarlierPartitionEpoch` | Passes |
| `admission-broker-epoch` | `StaleRequestTest.rejectsAdmissionOfFollowerThatRestartedSinceItCaughtUp` | P4 |
| `admission-eligibility` | `FencingTest.rejectsAdmissionOfFencedOrStoppingBroker` | Passes |
| `registration-leaves-isr` | `RecoveryElectionTest.forcedWinnerDoesNotLeadAgainFromAnotherDirectory` | P1 |
| `skip-keeps-data` | `TailJoinTest.incompleteLeaderServesOldRecordsAndRecognizesRetries` | P1 |
| `skip-log-start` | `TailJoinTest.skipAndLogStartBecomeDurableTogether` | Passes |
| `skip-absent-range` | `TailJoinTest.followerSkipsWhatItsLeaderLacks` | Passes |
| `incomplete-report` | `TailJoinTest.returningOriginalReplacesItsSubstituteInOneProposal` | P6 |
| `incomplete-answer` | `TailJoinTest.recoveryReplySaysWhetherTheReplicaIsComplete` | P6 |
| `complete-copies` | `TailJoinTest.raisedMinimumIsConfirmedOnlyWithCompleteCopies` | P6 |
| `release-copies` | `TailJoinTest.releaseWaitsUntilTheRemainingCopiesAreDurable` | P6 |
| `complete-targets` | `TailJoinTest.reassignmentWaitsForEveryTargetToBeComplete` | Passes |
| `target-copies-with-absent-target` | `CommitRuleTest.completesReassignmentWithoutALostTargetOnceTheOthersHaveDurableCopies` | Not run |
| `swap-in-slot` | `TailJoinTest.returningOriginalReplacesItsSubstituteInOneProposal` | Progress |
| `absent-read` | `TailJoinTest.fetchOfAnAbsentRangeIsNotCountedAsARepair` | Passes |
| `proposal-broker-epoch` | `StaleRequestTest.rejectsProposalWithStaleBrokerEpoch` | P4 |
| `proposal-leader-epoch` | `StaleRequestTest.rejectsProposalWithStaleLeaderEpoch` | P4 |
| `proposal-partition-epoch` | `StaleRequestTest.rejectsProposalWithStalePartitionEpoch` | P4 |
| `proposal-topic-id` | `StaleRequestTest.rejectsProposalForDeletedTopic` | P6 |
| `registration-broker-epoch` | `StaleRequestTest.rejectsDelayedRegistrationOfOlderIncarnation` | Passes |
| `heartbeat-broker-epoch` | `StaleRequestTest.ignoresHeartbeatOfOlderIncarnation` | Passes |
| `election-leader-epoch` | `StaleRequestTest.rejectsElectionWithStaleLeaderEpochOrDeletedTopic` | Passes |
| `recovery-fence` | `StaleRequestTest.ignoresRecoveryReplyWithStaleEpochOrDeletedTopic` | P1 |
| `recovery-incarnation` | `RecoveryElectionTest.voidsReplyWhenItsBrokerRegistersAgain` | Passes |
| `recovery-intact-count` | `RecoveryElectionTest.forcedWinnerLeadsAgainOnceEveryRevokedReplicaHasResponded` | P1 |
| `recovery-directory-id` | `RecoveryElectionTest.doesNotElectReplicaThatWasRemovedAndAddedAfterItsReply` | Passes |
| `recovery-wait` | `RecoveryElectionTest.waitsForSupersededReplicaThatWasReadmitted` | Not run |
| `recovery-discarded-frame` | `RecoveryElectionTest.configuredTimeoutDoesNotCountReplicaThatDiscardedAFrame` | Not run |
| `recovery-failed-directory` | `RecoveryElectionTest.configuredTimeoutEndsWaitForFailedDirectory` | Not run |
| `search-failed-directory` | `LogSearchTest.electsTheLogOfAFailedDirectoryAfterItRecovers` | Not run |
| `search-failed-report` | `RetainedLogTest.brokerWithAFailedDirectoryDoesNotCompleteALogSearch` | Not run |
| `search-listed-brokers` | `LogSearchTest.listedBrokerIsAwaitedAfterTheSettingsAreRemoved` | Not run |
| `search-prefix-proof` | `LogSearchTest.discardedRecordsOfALowerEpochWaitForTheOperator` | Not run |
| `forced-divergent-choice` | `LogSearchTest.discardedRecordsOfALowerEpochWaitForTheOperator` | Not run |
| `accepted-loss-distance` | `DivergedHistoryTest.lossFarAboveEveryReportedVersionIsNotAccepted` | Not run |
| `unverifiable-history` | `DivergedHistoryTest.brokerRejectsRestoredControllersThatHaveRunForManyTerms` | Not run |
| `raised-minimum-complete-copies` | `TailJoinTest.raisedMinimumIsConfirmedOnlyWithCompleteCopies` | Not run |
| `recovery-superseded-readmission` | `RecoveryElectionTest.waitsForSupersededReplicaThatWasReadmitted` | Not run |
| `witness` | `BrokerStartupTest.replacesIdOfOldCopyByWitnessThatSurvivedFailover` | P6 |
| `topic-tombstone` | `TopicRecreationTest.acknowledgesNoDeletionDuringTheControllerLeaseOfAFencedLeader` | P2 |
| `slot-one-isr-member` | `SlotSafetyTest.admitsOneMemberOfASlot` | Passes |
| `recovery-whole-slot` | `SlotSafetyTest.recoveryTimeoutDoesNotCountASlotWithAnAbsentMember` | Passes |
| `recovery-incomplete-winner` | `SlotSafetyTest.recoveryNeedsEveryAdmittedMemberOfASlot` | P1 |
| `release-by-leader` | `SlotSafetyTest.controllerKeepsAnAdmittedSubstituteUntilTheLeaderReleasesIt` | P6 |
| `release-outside-isr` | `SlotSafetyTest.releasesASubstituteOnlyOutsideTheIsrAndWithEnoughCompleteMembers` | An assertion |
| `release-complete-copies` | `SlotSafetyTest.keepsASubstituteWhileACompleteMemberIsDamaged` | Passes |
| `promotion-complete` | `SlotSafetyTest.promotesASubstituteOnlyOnceItIsComplete` | Passes |
| `reassignment-complete-targets` | `SlotSafetyTest.reassignmentAdoptsASubstituteAndWaitsUntilItIsComplete` | Passes |
| `reassignment-keeps-admitted-slot` | `LostReplicaTest.cancellationKeepsTheAdmittedSubstituteOfAnUnadmittedDestination` | Not run |
| `substitute-rack` | `SubstitutePolicyTest.keepsTheRackOfALostMoveTarget` | Passes |
| `cluster-version-probe` | `ClusterVersionTest.risesOnceEveryControllerAndBrokerIsUpgraded` | Passes |
| `restart-check-complete` | `NamedPartitionTest.incompleteSubstituteMakesNoRestartSafe` | Passes |
| `startup-gate-votes` | `QuorumStartupTest.laggingMemberAndLostDiskElectNobodyWhileLeaderIsDown` | Not simulated |
| `startup-gate-evidence` | `StartupGateTest.oneLaggingBrokerAndBrokersWithoutThisHistoryAreNotEnough` | Not simulated |
| `startup-gate-broker-count` | `StartupGateTest.oneLaggingBrokerAndBrokersWithoutThisHistoryAreNotEnough` | Not simulated |
| `history-branch` | `DivergedHistoryTest.brokerAboveTheAcceptedVersionIsRejected` | Not simulated |
| `append-after-vote` | `PeerRequestHandlerTest.acknowledgesAppendOnlyIfNoVoteRaisedTheTermMeanwhile` | Not simulated |
| `scrub` | `RepairTest.waitsForAResponseThatArrivesSlowly` | P6 |
| `loss-needs-all-replicas` | `RepairTest.declaresNoLossWhileAReplicaIsDown` | P1 |
| `replacement-sync` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | P6 |
| `replacement-directory-sync` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | P6 |
| `replaced-file-deletion` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | Passes |
| `contiguous-offset-durable` | `LogRangesTest.replacementCountsAsContiguousOnlyOnceItIsDurable` | Passes |
| `skip-keeps-start` | `LogRangesTest.skipAdoptsTheDeletionOfEpochsThatTheSourceHasDropped` | P1 |
| `skip-checks-epoch` | `LogRangesTest.skipRejectsALogThatHasDiverged` | Passes |
| `copy-checks-epoch` | `SegmentDamageTest.repairIgnoresBatchesOfAnotherEpoch` | Passes |
| `retention-exact-sizes` | `LogRangesTest.absentBytesDoNotCountForRetention` | Not run |
| `retention-measured-sizes` | `RetentionSizeTest.repairOfUnevenBatchesDeletesNothingEarly` | Not run |
| `retention-lease` | `RetentionTest.newLeaderAppliesReplayedTombstonesThatAreOlderThanTheMinimumLag` | Not run |
| `compaction-lease` | `RetentionTest.replicaWithOutdatedSettingsCompactsNothing` | Not run |
| `backfill-write-time` | `BackfillTest.copiesOneSegmentPerSourceSegmentNewestFirstWithItsWriteTime` | P2 |
| `reassignment-repair` | `ReassignmentTest.keepsTheOldReplicaUntilADamagedTargetIsRepaired` | Passes |
| `new-gap-retriable` | `IdempotenceTest.gapIsSequenceErrorOnceTheRejectedBatchIsAbandoned` | P3 |
| `gap-attempt-count` | `IdempotenceTest.unknownProducerContinuesInOrderAcrossTheSequenceWrap` | Passes |
| `gap-same-connection` | `ProduceTest.rejectionOnOneConnectionDoesNotAffectAnother` | Progress |
| `gap-oldest-batch` | `IdempotenceTest.gapIsSequenceErrorOnceTheRejectedBatchIsAbandoned` | Progress |
| `gap-confirmed-leader` | `IdempotenceTest.deposedLeaderGivesNoSequenceError` | Passes |
| `duplicate-checksum` | `BatchContentTest.deletedBatchIsADuplicateOnlyWithItsChecksum` | P1 |
| `duplicate-content` | `BatchContentTest.rebuiltRetryIsADuplicateOnlyAmongTheLastFiveBatches` | P1 |
| `retry-order` | `AppendOrderTest.batchDoesNotOvertakeTheRetryOfARejectedOne` | Passes |
| `forwarding-order` | `AppendOrderTest.batchesThatAreUncommittedAtAnElectionAreStoredOnceAndInOrder` | Passes |
| `forward-pause` | `ForwardingTest.batchThatIsReadAfterAPauseIsNotForwarded` | Not run |
| `forward-closed` | `ForwardingTest.batchIsNotForwardedIfTheCloseFollowsIt` | Not run |
| `forward-validity` | `ForwardingTest.batchThatWasDelayedAfterItsForwardingIsNotStored` | Not run |
| `forward-after-retry` | `ForwardingTest.batchThatFollowsItsRetryIsNotStored` | Not run |
| `forward-acl` | `ForwardingTest.batchThatOlderAclsAllowedIsNotStored` | Not run |
| `forward-first-batch` | `ForwardingTest.firstDirectBatchOfAnIdleClientWaitsForTheOneInTransit` | Not run |
| `held-batch-order` | `ForwardingTest.newBatchDoesNotOvertakeOneThatWaitedForARetry` | Not run |
| `forward-reelection` | `ForwardingTest.reelectedLeaderDoesNotAppendAheadOfABatchThatItIsForwarding` | Not run |
| `slow-disk-handover` | `SlowLeaderDiskTest.leaderStaysAndAcknowledgesWhileTheProducerIsConnected` | Not run |
| `inherited-rows` | `LateRetryTest.deletedBatchKeepsItsResultAfterSeveralElections` | Not run |
| `remembered-append-time` | `LateRetryTest.deletedBatchKeepsItsLogAppendTime` | Not run |
| `expired-producer-search` | `LateRetryTest.retryOfAnExpiredProducerIsFoundInTheLog` | Not run |
| `attempt-retention` | `LateRetryTest.unknownProducersContinueWithAnyBackoff` | Not run |
| `leader-hint-period` | `FencingTest.stoppingBrokerStaysForLeaderHintsAfterItsHandover` | Passes |
| `forwarded-duplicate` | `AppendOrderTest.batchesThatAreUncommittedAtAnElectionAreStoredOnceAndInOrder` | Passes |
| `stall-error-idempotent` | `StalledPartitionTest.idempotentBatchIsAppendedAndCompletedEarlyAndItsRetryAtOnce` | Passes |
| `producers-ahead-of-log` | `BatchContentTest.leaderWithAPartlyRebuiltLogKnowsOnlyTheBatchesThatItHolds` | Passes |
| `slow-disk-order` | `AppendOrderTest.slowDisksDelayBatchesAndRejectNone` | Passes |
| `log-start-wait` | `IsrProposalTest.acknowledgesNoDeletionOfRecordsThatAnIsrMemberLacks` | Passes |
| `log-start-position` | `LogReconciliationTest.deletionWaitsUntilTheIsrHasMadeTheLogEndDurable` | Passes |
| `admission-log-start` | `IsrProposalTest.admitsNoFollowerThatMissedADeletionOfRecords` | Passes |
| `log-start-commit` | `LogStartTest.expiryCommitsWithALaterRecordDespiteAStalledDisk` | Not run |
| `log-start-lease` | `LogStartTest.handoverDoesNotEndTheWaitForTheLeaseOfARemovedFollower` | Not run |
| `initial-log-start-lease` | `LogStartTest.handoverDoesNotEndTheWaitForTheLeaseOfARemovedFollower` | Not run |
| `deleted-prefix` | `DiscardedLogStartTest.forcedLeaderServesNoDeletedRecordBeforeAPeerReturns` | P2, in `FORCED_ELECTIONS` |
| `deleted-prefix-epoch` | `DiscardedLogStartTest.deletionAboveTheEndOfTheWinnerSparesTheReusedOffsets` | Not run |
| `deleted-prefix-fork` | `DiscardedLogStartTest.deletionSparesOtherRecordsThatASecondForcedElectionRestores` | Not run |
| `replaced-isr` | `RevocationTest.timesOutWhileAnIsrThatAForcedElectionReplacedIsUnreachable` | Not run |
| `deleted-prefix-follower` | `LogStartTest.followerServesNoReadsUntilItHasAppliedTheDeletedPrefix` | Not run |
| `deleted-prefix-lease` | `LogStartTest.deletedPrefixCommitsWithoutAFollowerAfterOneLease` | Not run |
| `deletion-leader-epoch` | `RecordDeletionsTest.rejectsAReplacedLeaderAnUnknownTopicAndANegativeOffset` | Not run |
| `adopted-start-limit` | `LogSearchTest.highestLogIgnoresTheDeletionOfALowerLogThatMayDiverge` | Not run |
| `discarded-trim` | `DiscardedLogStartTest.forcedLeaderOfTheOffsetsTopicKeepsTheEntriesBelowADiscardedTrim` | Not run |
| `adopted-start-marker-id` | `DiscardedLogStartTest.leaderAdoptsNoLogStartWithoutACommonMarkerId` | Not run |
| `awaited-log-start` | `LogStartTest.expiredOffsetIsReadableOrReportedAsDeletedWhileNothingCommits` | Not run |
| `unadmitted-range-peer` | `CompactionTest.backfillTakesNoDeletedValueFromAnOldDisk` | Not run |
| `reset-probe` | `TopicRecreationTest.acknowledgesNoDeletionDuringTheControllerLeaseOfAFencedLeader` | Not run |
| `superseded-admin-request` | `DelayedAdminRequestTest.rejectsRequestThatPassesADecidedChange` | Not run |
| `admin-request-older-than-a-change` | `DelayedAdminRequestTest.rejectsRequestOfAConnectedClientThatANewerRequestHasOvertaken` | Not run |
| `request-overtakes-held-commit` | `CommitOrderTest.membershipChangeDoesNotInvalidateAHeldCommit` | Not run |
| `request-age-without-pause` | `AdminTest.onlyRequestsThatAreReadFirstAfterAPauseMayHaveArrivedAtItsStart` | Not run |
| `deletion-covers-later-batches` | `OffsetQueryTest.deletionWithAKnownArrivalTimeKeepsTheBatchesThatFollowAPause` | Not run |
| `admin-request-of-fenced-broker` | `DelayedAdminRequestTest.dropsRequestWithoutAConflictAfterAFencingOrAClose` | Not run |
| `admin-request-before-its-close` | `DelayedAdminRequestTest.dropsRetransmittedDeletionOfARecreatedTopic` | Not run |
| `admin-request-of-closed-client` | `DelayedAdminRequestTest.dropsRequestWithoutAConflictAfterAFencingOrAClose` | Not run |
| `raised-retention-default` | `BrokerDefaultsTest.ignoresDefaultsThatThisReleaseDoesNotKnow` | Not run |
| `coordinator-answer` | `ReplacedCoordinatorTest.listsNoGroupsWithoutKnowingItsSuccessor` | Not run |
| `coordinator-held-request` | `ReplacedCoordinatorTest.failsAHeldJoinOnceItsLeadershipIsInDoubt` | Not run |
| `offset-retention-start` | `OffsetsTest.retainsAnOldOffsetForTheRetentionTimeAfterItsLastSubscriberLeaves` | Not run |
| `repeated-reassignment` | `ReassignmentTest.repeatedRequestDoesNotCompleteAMoveToAnIncompleteReplica` | Not run |
| `substitute-rack-during-move` | `SubstitutePolicyTest.keepsTheRackOfALostMoveTarget` | Not run |
| `recovery-log-start` | `RecoveryElectionTest.electsHighestLogStartAmongEqualPositions` | Passes |
| `lost-range-sequences` | `RepairTest.leaderWithAPlaceholderKnowsTheSequencesOfLostBatches` | Passes |
| `scram-proof-length` | `SaslFuzzTest.handlesSeedsAndTheirMutations` | Passes |
| `response-memory` | `LargeRequestTest.clientsThatDoNotReadStayWithinThePoolAndAreClosed` | Passes |
| `replica-limit` | `ClusterCapacityTest.limitsTheReplicasOfEachBrokerByItsHeapAndAllowsDeletion` | Passes |
| `metadata-limit` | `ClusterCapacityTest.limitsAListSettingAndTheSettingsOfAllTopics` | Passes |
| `inter-broker-certificate` | `NodeSecurityTest.interBrokerListenerAuthenticatesBesideOneThatDoes` | Passes |
| `forward-timeout` | `AppendOrderTest.batchIsNotForwardedAfterTheTimeoutOfItsClient` | Not run |
| `fetch-all-offsets` | `FetchTest.reportsCurrentHighWatermarksOfPartitionsBeyondTheResponseLimit` | Passes |
| `read-lease` | `FetchTest.servesNothingWhileTheLeadershipIsUnconfirmed` | Progress |
| `idle-fetch-lease` | `FetchSessionTest.rejectsAnIdlePartitionWhoseLeaderHasLostItsLease` | Progress |
| `fetch-marker` | `FetchTest.withholdsTheHighWatermarkAndRangeErrorsUntilTheMarkerCommits` | P2 |
| `list-offsets-marker` | `OffsetQueryTest.rejectsRepliesThatDependOnTheLogEndUntilTheMarkerCommits` | Passes |
| `validation-order` | `ProduceValidationTest.keepsOrderWhileALargeBatchIsValidatedOffTheLoop` | P5 |
| `producer-id-unique` | `InitProducerIdTest.servesMoreProducersThanTheReserveInArrivalOrder` | P3 |
| `commit-fencing` | `OffsetsTest.checksGenerationAndRebalancePhase` | Groups |
| `offset-fetch-barrier` | `FailoverTest.rejectsFetchOnReplacedLeader` | Passes |
| `offset-fetch-order` | `FailoverTest.fetchWaitsForAnEarlierCommit` | Not run |
| `coordinator-marker` | `FailoverTest.servesNothingBeforeMarkerIsCommitted` | Groups |
| `assignment-commit` | `RebalanceTest.rebalancesAfterFailedAssignmentWrite` | Groups |
| `assignment-generation` | `RebalanceTest.discardsAssignmentThatCommitsAfterNextRebalanceStarted` | Groups |
| `time-committed` | `ClusterTimeTest.deposedControllerOverstatesNoAge` | Not run |
| `time-accepted-loss` | `ClusterTimeTest.eachAcceptedLossStartsATimeline` | Not run |
| `time-timeline` | `RetentionClockTest.wallClockWriteTimeRestartsTheRetention` | Not run |
| `time-after-commit` | `RetentionClockTest.writeTimeIsNotExtrapolatedFromAnEarlierReading` | Not run |
| `end-offset-barrier` | `LeadershipConfirmationTest.replacedLeaderIsNotConfirmedForALaterRequest` | Passes |
| `received-history` | `SnapshotPiecesTest.resetSurvivesARestart` | Passes |
| `quarantine-move` | `RecoveryTest.unreadableStateIsKeptUntilItsPartitionsAreConfirmed` | Passes |
| `quarantine-readmission` | `QuarantineTest.filesStayUntilTheReplicaIsReadmitted` | Passes |
| `forced-prefix` | `ForcedElectionTest.recordsAreQuarantinedAfterTheLeaderDeletedTheirOffsets` | Not run |
| `forced-compacted-prefix` | `ForcedElectionTest.prefixIsNotKeptIfItWasCompactedAgainstDiscardedRecords` | Not run |
| `forced-unused-log` | `ForcedElectionTest.logIsQuarantinedIfItsBrokerIsReplacedBeforeItReturns` | Not run |
| `quarantine-removed-replica` | `QuarantineTest.filesOfAForcedElectionStayAfterThePartitionLeavesTheBroker` | Not run |
| `loss-before-completeness` | `BackfillTest.leaderWithALostRangeIsCompleteOnlyOnceItsDamageIsInTheMetadata` | Not run |
| `segment-trailer` | `MisdirectedWriteTest.foreignBatchesAreNeverServed` | Not run |
| `segment-header` | `RepairedVersion1Test.segmentWithTheHeaderOfAnotherIsNotServed` | Not run |
| `segment-header-copy` | `RepairedVersion1Test.copierSkipsASegmentWithAForeignHeader` | Not run |
| `restored-segment` | `ScrubTest.filesOfAnotherOwnerAffectOnlyTheirRangeUntilThatIsCorrected` | Not run |
| `scrub-stored-bytes` | `ScrubTest.rateCountsStoredBytes` | Not run |
| `listing-error` | `LocalFileSystemTest.errorDuringAListingIsAnIoException` | Not run |
| `quarantine-forced-election` | `QuarantineTest.filesOfAForcedElectionStayAfterThePartitionLeavesTheBroker` | Passes |
| `volume-sync` | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` | P6 |
| `compressed-frame-reference` | `WalCompressionTest.compressibleAndRandomBatchesSurvivePowerLoss` | P6 |
| `uncommitted-share` | `ResourceUsageTest.checkpointsCopyLessUncommittedDataThanTheWalTakes` | Passes |
| `wal-rate-limit` | `ResourceUsageTest.walKeepsCommittingDuringASlowCheckpoint` | Passes |
| `wal-rate-limit-excludes-pauses` | `ResourceUsageTest.pacedCheckpointsDoNotSlowTheWalOfAFastDisk` | Not run |
| `purge-all-replicas` | `CompactionTest.tombstoneStaysAfterTheLastReplicaWithTheValueIsRemoved` | Passes |
| `tombstone-retention` | `CompactionTest.tombstoneStaysAfterTheLastReplicaWithTheValueIsRemoved` | Passes |
| `tombstone-witness` | `CompactionTest.tombstoneIsRemovedOnceTheWitnessCoversThePass` | Not run |
| `compaction-sections` | `CompactionTest.compactsBothSidesOfAnAbsentRangeWithoutPurging` | Passes |
| `compaction-peer-purged` | `CompactionTest.fullReplicaMapsNoAbsentRangeThatLacksATombstone` | Not run |
| `compaction-last-record` | `CompactionTest.tombstoneStaysAfterTheLastReplicaWithTheValueIsRemoved` | P1 |
| `key-comparison` | `KeyMapTest.distinguishesALongKeyFromItsDigestAndFromItsPrefix` | Passes |
| `stale-copy` | `CompactionTest.rejectsAnUncompactedCopyBeforeAPurgedRange` | Passes |
| `purged-copy` | `CompactionTest.rejectsAPurgedCopyAfterAStaleRange` | Passes |
| `purge-offset-sent` | `CompactionTest.restoredReplicaServesNoValueWhoseTombstoneIsRemoved` | Passes |
| `clean-offset-sent` | `CompactionTest.oldLogIsAdmittedOnlyOnceItIsAsCleanAsTheLeaders` | Passes |
| `stale-admission` | `CompactionTest.oldLogIsAdmittedOnlyOnceItIsAsCleanAsTheLeaders` | Passes |
| `stale-range-hidden` | `CompactionTest.restoredReplicaServesNoValueWhoseTombstoneIsRemoved` | Passes |
| `compacted-stream` | `CompactionTest.oldLogIsAdmittedOnlyOnceItIsAsCleanAsTheLeaders` | Passes |
| `compacted-tail` | `CompactionTest.rejectsAPurgedCopyAfterAStaleRange` | P2 |
| `demotion-outlier` | `LinkDelaysTest.outlierIsLateRepeatedlyAndFourTimesAsLongAsTheOthers` | Not run |
| `fetch-end-confirmation` | `FetchTest.reportsTheLogEndOnlyAfterAConfirmationForThatRequest` | Not run |
| `follower-end-confirmation` | `LeadershipConfirmationTest.replacedLeaderDoesNotConfirmTheLogEndOfItsFollower` | Not run |
| `query-confirmation` | `OffsetQueryTest.replacedLeaderDeniesNoRecordDuringItsLease` | Not run |
| `quorum-election` | `QuorumElectionTest.rejectsForcedElectionWhileRunningMembersCanEndTheElection` | P2 |
| `quorum-position` | `QuorumElectionTest.electsStoppingMemberWithHighestPositionWhichThenHandsOver` | P1 |
| `quorum-size` | `QuorumElectionTest.rejectsForcedElectionWhileRunningMembersCanEndTheElection` | P1 |
| `quorum-former-voters` | `QuorumElectionTest.ignoresRestartedMember` | P1 |
| `quorum-member-support` | `QuorumElectionTest.removedMembersCannotOutvoteALeaderThatCommittedAlone` | Not simulated |
| `quorum-restart` | `QuorumElectionTest.ignoresRestartedMember` | P1 |
| `quorum-recovery-minimum` | `QuorumElectionTest.usesLowerMinimumUntilTheHigherOneIsConfirmed` | P1 |
| `quorum-rule-confirmation` | `QuorumElectionTest.ignoresRestartedMember` | P1 |
| `quorum-serving-sets` | `QuorumElectionTest.deletionTimesOutWhileTheLeaderAndOneFollowerMayServe` | P2 |
| `lease-quorum` | `ControllerFailoverTest.leasesEndOneDurationAfterTheQuorumsLastConfirmation` | Not run |
| `backlog-age` | `AdminTest.inputOfAPauseKeepsItsAgeUntilTheSocketIsDrained` | Not simulated |
| `request-without-probe` | `DelayedAdminRequestTest.dropsRetransmittedRequestWhoseCloseIsLost` | Not simulated |
| `overtaken-request-of-old-broker` | `DelayedAdminRequestTest.rejectsRequestThatAnOldBrokerReportsAsOvertaken` | Not simulated |
| `commit-over-replayed-change` | `OffsetApisTest.lateCommitDoesNotRestoreAGroupThatAnInterimCoordinatorDeleted` | Not simulated |
| `acknowledgment-before-poll` | `ArrivalBarrierTest.imageIsAppliedOnlyAfterAStalledShardHasPolled` | Not simulated |
| `single-poll` | `InputAgeTest.boundsHoldForMoreReadySocketsThanOnePollReturns` | Not simulated |
| `fixed-backlog-limit` | `SocketBacklogTest.pauseDatesAllInputThatBothSocketBuffersCanHold` | Not simulated |
| `no-admin-read-ahead` | `AdminTest.requestsOfABusyConnectionKeepTheirOwnArrivalTimes` | Not simulated |

## Tests by failure scenario

### Stale control requests

Each test of `StaleRequestTest` asserts that the metadata is unchanged. The table lists every epoch and topic ID that a
request carries.

| Request | Stale field | Test |
|---|---|---|
| Proposal, each of the four actions | Broker epoch | `rejectsProposalWithStaleBrokerEpoch` |
|  | Leader epoch | `rejectsProposalWithStaleLeaderEpoch` |
|  | Partition epoch | `rejectsProposalWithStalePartitionEpoch` |
|  | Topic ID | `rejectsProposalForDeletedTopic` |
| Admission to the ISR | The follower's broker epoch | `rejectsAdmissionOfFollowerThatRestartedSinceItCaughtUp` |
| Recovery answer | Broker epoch, leader epoch, topic ID | `ignoresRecoveryReplyWithStaleEpochOrDeletedTopic` |
| Preferred or forced election | Leader epoch, topic ID | `rejectsElectionWithStaleLeaderEpochOrDeletedTopic` |
| Topic deletion, new partitions, settings, reassignment | Topic ID | `rejectsAdminRequestsForDeletedTopic` |
| Registration | Broker epoch | `rejectsDelayedRegistrationOfOlderIncarnation` |
| Heartbeat | Broker epoch | `ignoresHeartbeatOfOlderIncarnation` |
| Producer ID allocation | Broker epoch | `rejectsProducerIdsForStaleBrokerEpoch` |

### Recovery

The decision table of a data directory in [storage.md](../../docs/internals/storage.md#recovery) names the test of each row. For the
[recovery election](../../docs/internals/controller.md#recovery-election):

| Answers | Test |
|---|---|
| All replicas answered | `RecoveryElectionTest.electsHighestEpochThenOffsetOnceAllReplicasResponded` |
| n − k + 1 intact answers | `RecoveryElectionTest.waitsWithoutTimeoutForReplicaThatMayHoldTheOnlyOtherCopy`, `RecoveryElectionTest.doesNotWaitForSupersededReplica` |
| Fewer intact answers | `RecoveryElectionTest.staysOfflineWithTwoWipedDirectoriesUntilElectionIsForced` |

### Failure scenarios

These are known ways in which a replicated log loses data, gives a wrong answer or stalls.

### Logs

| Scenario | Tests |
|---|---|
| A restarted follower has a stale high watermark, and the leader dies | `LogReconciliationTest.restartedFollowerKeepsRecordsAboveItsStaleHighWatermark` |
| After two quick failovers, a follower holds an epoch that the leader never saw | `LogReconciliationTest.truncatesEpochThatTheLeaderNeverSaw` |
| Elections repeat without writes | `LogReconciliationTest.convergesAfterElectionsWithoutWrites` |
| A diverged follower has a high offset | `LogReconciliationTest.divergedFollowerAtHighOffsetIsNotProgress` |
| A subscription or its data is delayed across an election | `LogReconciliationTest.ignoresDataFromOldLeaderThatArrivesAfterElection`, `CommitRuleTest.leaderOfEarlierEpochDoesNotServeFollowersOfItsNextLeadership` |
| A client queries offsets right after a failover | `OffsetQueryTest.rejectsRepliesThatDependOnTheLogEndUntilTheMarkerCommits` |
| Retention reaches the high watermark, or a follower resets its log and then leads | `LogLifecycleTest.retentionNeverPassesTheCommittedOffset`, `LogReconciliationTest.followerBehindLogStartInstallsProducerHistoryAndCanLead` |
| An `acks=1` write is not yet replicated | `ProduceTest.acknowledgesAcksOneOnlyAfterTheCommit`, `CommitRuleTest.hidesRecordThatIsDurableOnOnlyOneDisk` |
| Only replicas that may lack data are left | `RecoveryElectionTest.staysOfflineWithTwoWipedDirectoriesUntilElectionIsForced`, `LogReconciliationTest.keepsCommittedDataThatTheLeaderLacksUnlessElectionWasForced` |

### ISR and controller

| Scenario | Tests |
|---|---|
| An ISR change arrives after a newer decision | `StaleRequestTest.rejectsProposalWithStalePartitionEpoch`, `StaleRequestTest.rejectsProposalWithStaleLeaderEpoch` |
| The response to an ISR expansion is delayed | `IsrProposalTest.waitsForProposedMemberUntilPartitionEpochChanges` |
| That response is lost, and the retry is refused | `StaleRequestTest.rejectsRetryOfAppliedProposal`, `IsrProposalTest.waitsForProposedMemberUntilPartitionEpochChanges` |
| A deposed controller sees epochs above its own | `ControllerFailoverTest.doesNotCallNewerEpochsStaleOnDeposedController` |
| A follower reaches only the stale high watermark of a new leader | `IsrProposalTest.admitsNoFollowerBeforeTheMarkerIsDurableOnIt` |
| A follower restarts empty before its admission arrives | `StaleRequestTest.rejectsAdmissionOfFollowerThatRestartedSinceItCaughtUp` |
| A stopping broker is proposed for the ISR | `FencingTest.rejectsAdmissionOfFencedOrStoppingBroker`, `IsrProposalTest.fencedFollowerNeitherJoinsNorDelaysCommits` |
| A broker restarts unnoticed | `BrokerStartupTest.registersAtOnceWhenPredecessorEndedUnnoticed`, `StaleRequestTest.ignoresHeartbeatOfOlderIncarnation` |
| The ISR shrinks to the leader, which then crashes | `CommitRuleTest.freezesHighWatermarkWhileIsrIsBelowMinimum`, `RecoveryElectionTest.removesRestartedBrokerFromIsrEvenAsLastMember` |
| The ISR shrinks while appends wait and no more arrive | `CommitRuleTest.waitsForEveryIsrMemberAndRecomputesAfterShrink` |
| A topic is recreated while a broker is down | `LogReconciliationTest.startsEmptyLogForTopicThatWasRecreatedWhileBrokerWasDown` |
| Clients remember the leader epochs of a recreated topic | `TopicControlTest.startsRecreatedTopicAboveEveryLeaderEpochOfItsName` |
| Leadership moves under a client | `ProduceTest.hintsAtTheNewLeaderFromVersionTen`, `FetchTest.endsTheWaitWithAHintWhenLeadershipMoves` |
| A controller returns with an empty or old disk | `QuorumStartupTest.laggingMemberAndLostDiskElectNobodyWhileLeaderIsDown` |

### Producers

| Scenario | Tests |
|---|---|
| A retry arrives before its original commits | `IdempotenceTest.duplicateWaitsUntilOriginalIsCommitted` |
| Five acknowledgments are lost, and leadership moves | `IdempotenceTest.newLeaderRecognizesLastFiveBatches` |
| A new producer's second batch arrives first | `IdempotenceTest.secondBatchOfNewProducerIsRetriableUntilFirstArrives` |
| A producer retries a batch that is below the log start | `LogLifecycleTest.retentionByTimeEmptiesAnIdleLogButKeepsItsHistory`, `LogReconciliationTest.followerBehindLogStartInstallsProducerHistoryAndCanLead` |
| A follower expires a producer before the leader does | `IdempotenceTest.followerThatExpiredTheProducerStillReplicatesItsBatches` |
| A truncated or refused batch is retried | `IdempotenceTest.producerHistoryRollsBackWithTruncation`, `IdempotenceTest.rejectionChangesNoStateAndReportsNoOffset` |
| A write of an earlier producer epoch arrives late | `IdempotenceTest.newProducerEpochStartsAtZeroAndFencesTheOldOne` |
| A write fails midway and commits later | `CommitRuleTest.reportsTimeoutWithoutOffsetForAppendThatCommitsLater` |

### Disks

| Scenario | Tests |
|---|---|
| The leader's disk stalls | `CommitRuleTest.commitsWithoutIsrChangeWhileOneDiskIsStalled`, `FencingTest.drainsLeaderWithImpairedDirectoryBeforeElecting` |
| A disk fails while the process runs, with or without a controller | `FencingTest.electsHealthyReplicaWithoutHandoverWhenDirectoryFails`, `CommitRuleTest.leaderWithFailedDiskRejectsWritesWithoutTheController` |
| A broker crashes during recovery (there is no clean-shutdown marker) | `CrashModelTest.recoversAStateNoOlderThanTheDurableOne` |
| Power fails, or one replica is wiped or corrupt | `CommitRuleTest.acknowledgedRecordIsOnTwoDisksAfterPowerLossOnEveryBroker`, `RecoveryElectionTest.doesNotCountReplyFromWipedDirectory`, `LogReconciliationTest.repairsCorruptSegmentFromPeer` |

## Substitutes

Each cell has three runs of the product code of `b3e85841`. No run had a violation; the logs were not read back. Missed targets are in bold.

### Latency

Six brokers of 2 cores shared a 32-core AMD EPYC virtual machine and its disk, at 60,000 keyed messages/s. Latencies are the p99 in ms of the worst partition class.
The first table uses [this command](substitute-latency.md#crashes-failures-and-stops) with `--warm-up 35s`.

| Window | Target | Result |
|---|---|---|
| No fault | | 15, 14, 14 |
| A 2 s stall, 3 s after a crash | 50 | 16, 31, 16 |
| The same after a disk failure | 50 | 19, **119**, 27 |
| The same at a graceful stop | 50 | **76, 64, 115** |
| The same at that broker's return | 50 | 21, 19, 45 |
| Produce gap at a second crash | 2,000 | 203, 252, 188 |
| The first handover of a stalled disk's leaderships | 50 | **65, 59, 51** |
| Recovery from that 5 s stall | 30 | 20, **103**, 18 |
| Recovery from the stop | 30 | **34, 52, 53** |
| Recovery from two crashes | 30 | **35, 38, 77** |
| Recovery from the disk failure | 30 | **40, 33, 90** |

A rebuild, also with `--brokers 3 --partitions 300 --rate 30000`:

```sh
bin/runflat bench run --cpus 0-31 --brokers 6 --partitions 600 --rate 60000 --group-members 2 --skip-read-back --warm-up 25s --duration 30s \
  --backlog 2GiB --fault wipe,node=3,at=2s,for=3s --fault stall,node=2,at=10s,for=2s --fault stall,node=1,at=19s,for=2s
```

| Measure | Target | Six brokers | Three brokers |
|---|---|---|---|
| Seconds from the wiped broker's start until `runflat_replicas` shows none `out_of_sync` | 5 | 4.0, 4.3, 4.6 | 3.0, 2.9, 3.0 |
| A 2 s stall, 5 s after that start | 50 | **54**, 24, **131** | 20, 14, 16 |
| A 2 s stall, 14 s after it | 50 | **57**, 18, 49 | 25, 21, 36 |
| The backfill after either stall | 30 | **31, 38, 111** | 18, 24, 20 |
| The whole run, with `broker drain` instead of the faults | 30 | 21, **449, 146** | |

The third rebuild on six brokers and the last two drains had a p99 of 35 to 210 ms per second before their fault or drain began. Its cause was not found.

### Copy rates

Twelve brokers of 4 cores in three racks ran on separate AMD EPYC virtual machines, with volumes capped at 250 MiB/s. Their traffic passes through tunnels on the
same cores, which are about 70% busy under this load. Six load machines each ran one shard, and a broker was killed or wiped 5 s into the measured period:

```sh
bin/runflat bench run --bootstrap-server broker1:9092 --shards 6 --shard "$INDEX" --start-at "$START" --partitions 1200 --rate 150000 \
  --backlog 12GiB --producers 1 --groups 1 --warm-up 25s --duration 75s --skip-read-back \
  --producer-property linger.ms=10 --producer-property batch.size=131072 --producer-property buffer.memory=536870912
```

A rate is the bytes copied, 4 to 6 GB, over the whole time in the brokers' or the controller's log. The p99 is that of the median second and shard.

| Case | MB/s | p99 before, ms | p99 during the copy, ms | Its worst second |
|---|---|---|---|---|
| A wiped broker without live traffic (target: 200) | **167, 155, 168** | | | |
| The same, median of 2 s intervals | 202, 186, 187 | | | |
| A wiped broker under load (target: about 140, or 80% of what the volume has left) | **77, 65, 66** | 46, 73, 71 | 58, 78, 85 | 171, 643, 338 |
| A lost broker: each of the 3 receivers in its rack | 54, 39, 44 | 60, 57, 68 | 83, 72, 86 | 155, 133, 225 |
| A lost broker that has only 2 peers: each of them, to 9 receivers | 78, 81, 59 | 42, 48, 62 | 68, 72, 84 | 158, 137, 319 |

The last two rows had `substitute.grace.period.ms=3000`; the last had no shared racks and a `--replica-assignment` in groups of three. Under load the limit is the cores: the
[budget](../../docs/internals/storage.md#background-work) mostly reports `event_loop_delay`. Without load, a copy loses time at its start and on the largest partition, which is fetched from one peer at a time.

### Time to replace a broker

These hours are derived from the last two rows, for 60 brokers of 19 TB in three racks under the same load per broker. **The target of 8 hours is missed at the default
`replica.placement.width`**, because only six peers hold the data. A width of 12 would meet it, but [raises the latency](placement.md#width).

| Side | TB per broker | Hours |
|---|---|---|
| 19 receivers | 1 | 5.1, 7.1, 6.3 |
| 6 peers (default) | 3.2 | **11.3, 10.9, 14.9** |
| 12 peers | 1.6 | 5.6, 5.4, 7.5 |

## Controller state machine

`bin/runflat bench controller` times real processes. These figures, of format version 1, isolate the state machine, with
200 brokers and 60,000 partitions. Each time is the sum for three controllers and the client on one thread, with a
simulated network and log, so it includes no disk or consensus latency. Measured on a shared 32-core AMD EPYC machine
with a load average of 37; the ranges cover three rounds.

| Operation | Time |
|---|---|
| Create the 60,000 partitions (cold JVM, one round) | 967 ms |
| Commit 60,000 partition changes in requests of 10 | 568 to 822 ms |
| Fence a broker and move its leaderships | 33 to 51 ms |
| Encode the 5.1 MB snapshot | 83 to 208 ms |
| Load it | 35 to 120 ms |

```
mvn test -pl controller -am -Dtest=ControllerBenchmark -Dsurefire.failIfNoSpecifiedTests=false
cat controller/target/surefire-reports/*ControllerBenchmark-output.txt
```

## Compaction

One broker compacts 10 million records with 2 million keys: 16-byte keys, 100-byte values, lz4, segments of 128 MiB. Three alternating runs of
`experiments/compaction-rate/CompactionRate.java` on a busy machine with 32 cores, which makes the elapsed times noisy:

| | Broker's CPU time | Elapsed |
|---|---|---|
| Runflat | 11.4 to 13.1 s | 11.5 to 15.5 s |
| Kafka 4.4 | 18.0 to 20.0 s | 16.1 to 18.1 s |

With a heap of 3 GiB, one run compacted 105 million records with 100 million keys in 487 CPU seconds, and left one record per key.

Beside compaction, the tail's p99 was 41, 33 and 17 ms, against 30, 20 and 10 ms without it. Each pair ran on its own 8-core machine, with `bench run --controllers 1
--partitions 60 --rate 10000 --groups 1 --payload binary --warm-up 30s --duration 45s`, `segment.ms=10000` and `max.compaction.lag.ms=15000`. [Sixty brokers](../../docs/reference/fleet.md) had a larger rise.

## Retained size

`tools/retention-benchmark` opens one data directory with 300 replicas, an empty WAL and sparse 1 GiB segments. Each figure is
the median and range of five new JVMs, on 16 cores of a shared machine with ext4. Directory entries are cached. Each of 300
timestamp lookups reads its index and segment from the disk, and its answer is checked.

| Retained | Segments | Start-up, ms | Heap, MiB | Open files | Lookup p50, ms | Lookup p99, ms |
|---|---|---|---|---|---|---|
| 0.3 TB | 300 | 450 (326 to 457) | 5.1 | 40 | 1.2 (1.0 to 1.4) | 4.5 (3.6 to 18.0) |
| 1.9 TB | 1,800 | 436 (381 to 467) | 5.3 | 40 | 1.2 (1.1 to 1.4) | 4.1 (3.5 to 4.2) |
| 19 TB | 17,700 | 598 (539 to 672) | 6.9 | 40 | 1.3 (1.2 to 1.4) | 5.1 (4.5 to 6.0) |
| 76 TB | 70,800 | 930 (814 to 1,064) | 12.4 | 40 | 1.1 (1.0 to 1.6) | 4.4 (3.1 to 5.6) |

Open files, which include the JVM's own, and lookups do not depend on the size. Each segment adds about 110 bytes of heap and
7 µs of start-up. The benchmark has no shared WAL files; recovery neither lists those nor keeps state for each.

## Sixty brokers with 0.1.0 and 0.2.0

### Method

Brokers are AMD EPYC virtual machines with 4 cores, beside 30 load machines with 8. Their traffic passes through tunnels that use more of those cores than a broker does,
and speeds differ between machines. Each load machine runs one [shard](../../docs/development/benchmarking.md#many-hosts):

```sh
bin/runflat bench run --bootstrap-server broker1:9092 --shards 30 --shard "$INDEX" --start-at "$START" --json "shard-$INDEX.json" \
  --partitions 6000 --producers 1 --groups 3 --warm-up 30s --duration 30s --rate 750000 --skip-read-back \
  --producer-property linger.ms=10 --producer-property batch.size=131072 --producer-property buffer.memory=536870912 \
  --window stall,node=1,at=8s,for=2s,every=12s
```

One broker's disk stalls in those windows, through the [fault control file](../../docs/reference/configuration.md#fault-injection). The tail consumers check every record; the logs were not read back.
Each row is **one run** on a new cluster, of `b3e85841` or of version 0.1.0. Latency is end to end in ms, includes the linger, and is that of the **median load machine**.
One load machine lost up to a third of its CPU time to its host, and did not finish three of the runs at 1.5 M messages/s.

### Latency and CPU

| Messages/s, groups | Version | p50 | p99 | Range of p99 | p99 in a stall: led / followed partitions | Cores per broker |
|---|---|---|---|---|---|---|
| 300,000, three | 0.2.0 | 35 | 76 | 68 to 106 | 50 / 51 | 0.98 |
| | 0.1.0 | 40 | 93 | 82 to 123 | 59 / 70 | 1.08 |
| 750,000, three | 0.2.0 | 50 | 129 | 110 to 5,341 | 71 / 96 | 1.11 |
| | 0.1.0 | 55 | 162 | 145 to 23,724 | 81 / 105 | 1.27 |
| 1,500,000, one | 0.2.0 | 45 | 184 | 141 to 26,870 | 111 / 81 | 1.11 |
| | 0.1.0 | 49 | 766 | 270 to 11,141 | 98 / 145 | 1.17 |
| 1,500,000, three | 0.2.0 | 72 | 635 | 356 to 27,525 | 109 / 154 | 1.16 |
| | 0.1.0 | 78 | 528 | 301 to 13,959 | 119 / 179 | 1.22 |

A bare relay to two followers and back, with no disk and no protocol, had a p50 of 7 and a p99 of 22 at 300,000 messages/s, without its batching interval of 10 ms.
The limit is the wait for cores and tunnels on the four hops of a record; see the [latency budget](latency-budget.md#what-a-redesign-can-gain).

**Five minutes at 1.5 M messages/s with three groups and a replay** acknowledged 98% of the rate, but did not keep up. Only 14 load machines finished within 16 s, with a p99 of 4,760.
Saturated machines were demoted 29 times, and stalls were not always hidden: their p99 was 2,580. Retention of 120 s overtook the slowest load machine's consumers.

### A lost broker

At 750,000 messages/s with one group, a broker was killed and never returned. Its neighbor's disk stalled 5, 17 and 29 s later. No check and no send failed.

| Window | p99 of led / followed / other partitions |
|---|---|
| The 3 s after the kill; the longest produce gap was 987 | 639 / 553 / 144 |
| The stalls | 75 / 120 / 108 |
| Otherwise | 100 |

### Replay

With `--backlog 187GiB --replay-at 15s --replay-fetch-size 64KiB`, each load machine replays its share from a cold page cache, beside 120,000 messages/s.
The comparison ran on a fifth of the machines, backlog and rate, with `f5abea52`; its replays were stopped after 85 s.

| Brokers | System | MiB/s per load machine | p99 before | p99 in the replay |
|---|---|---|---|---|
| 60 | Runflat | 72; all 200 GB in 125 s | 54 | 80 |
| 12 | Runflat | 71 | 49 | 61 |
| | Kafka 4.4 | 66 | 368 | 324 |
