package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.EpochMarker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The recovery elections after an accepted loss of metadata. The surviving metadata has one partition on brokers 1 and
 * 2.
 */
class LogSearchTest {
    private static final EpochMarker COMMON_MARKER = new EpochMarker(0, 0, 7);
    private static final EpochMarker DIVERGENT_MARKER = new EpochMarker(3, 100, 9);

    private final TestCluster cluster = new TestCluster(4);
    private final PartitionId partitionId = cluster.createPartition("topic", 1, 2);
    private final PartitionId addedId = new PartitionId(partitionId.topicId(), 1);

    @BeforeEach
    void acceptLoss() {
        TestLog backup = new TestLog(cluster.scheduler);
        backup.committed.addAll(cluster.log.committed);
        backup.electLeader(MetadataLog.NO_LEADER);
        IntStream.rangeClosed(1, 4).forEach(id -> cluster.getBroker(id).process.crash());
        cluster.acceptedLossVersion = cluster.getImage().version() + 1_000;
        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        IntStream.rangeClosed(1, 4).forEach(cluster::restartBroker);
    }

    @Test
    void unassignedLogWinsAndIsMovedToTheAssignedReplicas() {
        reportLog(partitionId, 1, LogPosition.EMPTY);
        reportLog(partitionId, 2, LogPosition.EMPTY);
        reportLog(partitionId, 3, new LogPosition(2, 99));
        reportLog(partitionId, 4, new LogPosition(2, 100));
        completeSearch(1, 2, 3, 4);

        PartitionInfo partition = cluster.getPartition(partitionId);
        assertThat(partition.leader()).isEqualTo(4);
        assertThat(partition.replicas()).containsExactly(1, 2, 3, 4);
        assertThat(partition.minInsyncReplicas()).isEqualTo(2);
        assertThat(partition.recoveryMinInsyncReplicas()).isOne();
        assertThat(partition.forcedElectionEpoch()).isEqualTo(partition.leaderEpoch());
        assertThat(partition.getDirectoryId(1)).isEqualTo(DirectoryId.REVOKED);

        cluster.changeIsr(partitionId, 4, 1, 2);
        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 1, 2))
                .isEqualTo(ControllerError.NONE);
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(1, 2);
    }

    @Test
    void waitsForEveryRegisteredBrokerUntilAnElectionIsForced() {
        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportLog(partitionId, 2, new LogPosition(0, 6));
        completeSearch(4);
        cluster.crashBroker(4);
        completeSearch(1, 2, 3);
        cluster.scheduler.runForMs(RecoveryElectionTest.OBSERVATION_MS);

        PartitionInfo partition = cluster.getPartition(partitionId);
        assertThat(partition.recovering()).isTrue();
        assertThat(AwaitedReplicas.findAwaitedBrokers(
                        partition, cluster.getImage().brokers()))
                .containsExactly(4);

        var target = new ElectLeadersRequest.Target(partitionId, partition.leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @Test
    void waitsForEveryShard() {
        reportLog(partitionId, 1, new LogPosition(0, 5));
        completeSearch(1, 2, 3);
        reportSearch(4, 0, 2);
        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();

        reportSearch(4, 1, 2);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(1);
    }

    @Test
    void deletedLogsWaitForABrokerWhoseRegistrationWasLost() {
        reportLog(partitionId, 1, LogPosition.EMPTY);
        reportLog(partitionId, 2, LogPosition.EMPTY);
        completeSearch(1, 2, 3, 4);
        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();

        cluster.waitUntil(cluster.startBroker(5, cluster.createDirectory()).serving::isDone, 5_000);
        reportLog(partitionId, 5, new LogPosition(2, 100));
        completeSearch(5);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(5);
    }

    /** The lost entries include an earlier acceptance, and an admission of a replacement disk. */
    @Test
    void highestLogWinsFromAnyDirectoryAndGetsAHigherEpoch() {
        cluster.restartBroker(2, cluster.createDirectory());
        int lostEpoch = cluster.getPartition(partitionId).leaderEpoch() + 7;
        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportEpochMarkers(2, new LogPosition(lostEpoch, 8), 0, COMMON_MARKER, new EpochMarker(lostEpoch, 5, 8));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(partitionId).leaderEpoch()).isGreaterThan(lostEpoch);
    }

    @Test
    void addedPartitionContinuesARetainedLog() {
        completeSearch(1, 2, 3, 4);
        addPartition();
        reportLog(addedId, 4, LogPosition.EMPTY);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.getPartition(addedId).recovering())
                .as("a search from before the partition existed does not count")
                .isTrue();

        reportLog(addedId, 2, new LogPosition(0, 100));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(addedId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(addedId).targetReplicas()).containsExactly(4, 1);
    }

    @Test
    void addedPartitionWithoutARetainedLogStartsEmpty() {
        addPartition();
        reportLog(addedId, 4, LogPosition.EMPTY);
        reportLog(addedId, 1, LogPosition.EMPTY);
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(addedId).leader()).isEqualTo(4);
        assertThat(cluster.getPartition(addedId).replicas()).containsExactly(4, 1);
    }

    @Test
    void newTopicNeedsNoSearch() {
        assertThat(cluster.getPartition(cluster.createPartition("new", 3, 4)).leader())
                .isEqualTo(3);
    }

    /** Broker 1 stopped before broker 6 registered, so only broker 5 knows it. */
    @Test
    void waitsForEveryBrokerThatAReportingBrokerKnows() {
        restartWithKnownBrokers(1, 1, 2, 3, 4, 5);
        cluster.restartBroker(1);
        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportLog(partitionId, 2, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);
        assertThat(queryAwaitedBrokers()).containsExactly(5);

        TestDirectory directory = cluster.createDirectory();
        directory.knownBrokerIds = List.of(1, 2, 3, 4, 5, 6);
        cluster.waitUntil(cluster.startBroker(5, directory).serving::isDone, 5_000);
        completeSearch(5);
        assertThat(queryAwaitedBrokers()).containsExactly(6);

        cluster.waitUntil(cluster.startBroker(6, cluster.createDirectory()).serving::isDone, 5_000);
        reportLog(partitionId, 6, new LogPosition(2, 100));
        completeSearch(6);
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(6);
    }

    @Test
    void electsTheLogOfALateBrokerThatNoDiskKnows() {
        cluster.acceptedLossBrokerIds = List.of(1, 2, 3, 4, 5);
        acceptLoss();
        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportLog(partitionId, 2, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);

        cluster.waitUntil(cluster.startBroker(5, cluster.createDirectory()).serving::isDone, 5_000);
        reportLog(partitionId, 5, new LogPosition(2, 100));
        completeSearch(5);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(5);
    }

    @Test
    void listedBrokerIsAwaitedAfterTheSettingsAreRemoved() {
        cluster.acceptedLossBrokerIds = List.of(1, 2, 3, 4, 5);
        acceptLoss();
        cluster.acceptedLossVersion = 0;
        cluster.acceptedLossBrokerIds = List.of();
        cluster.restartControllers(cluster.log, TestCluster.CLUSTER_ID);
        cluster.scheduler.runForMs(1_000);
        reportLog(partitionId, 1, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();
        assertThat(queryAwaitedBrokers()).containsExactly(5);
    }

    @Test
    void listedBrokerIsNotAwaitedAfterItsUnregistration() {
        cluster.acceptedLossBrokerIds = List.of(1, 2, 3, 4, 5);
        acceptLoss();
        cluster.waitUntil(cluster.startBroker(5, cluster.createDirectory()).serving::isDone, 5_000);
        cluster.crashBroker(5);
        cluster.scheduler.runForMs(2_000);
        cluster.send(new UnregisterBrokerRequest(5, cluster.getBroker(5).getEpoch()));
        cluster.scheduler.runForMs(1_000);
        reportLog(partitionId, 1, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(1);
    }

    /** A lost reassignment has moved the log to the directory of broker 4. */
    @Test
    void electsTheLogOfAFailedDirectoryAfterItRecovers() {
        cluster.getBroker(4).directory.health = DirectoryHealth.FAILED;
        cluster.scheduler.runForMs(1_000);
        reportLog(partitionId, 1, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);
        assertThat(queryAwaitedBrokers()).containsExactly(4);

        cluster.getBroker(4).directory.health = DirectoryHealth.HEALTHY;
        cluster.restartBroker(4);
        reportLog(partitionId, 4, new LogPosition(0, 100));
        completeSearch(4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(4);
    }

    @Test
    void winnerLeadsAgainIfItRestartsBeforeAFollowerHasJoined() {
        PartitionId wideId = cluster.createPartition("wide", 1, 2, 3);
        cluster.acceptedLossVersion += 1_000;
        acceptLoss();
        IntStream.rangeClosed(1, 3).forEach(id -> reportLog(wideId, id, new LogPosition(0, 5)));
        completeSearch(1, 2, 3, 4);
        int winnerId = cluster.getPartition(wideId).leader();
        cluster.crashBroker(winnerId);
        cluster.restartBroker(winnerId);
        cluster.waitUntil(() -> cluster.getPartition(wideId).recovering(), 5_000);

        IntStream.rangeClosed(1, 3).forEach(id -> reportLog(wideId, id, new LogPosition(0, 5)));
        cluster.scheduler.runForMs(60_000);

        assertThat(cluster.getPartition(wideId).recovering()).isFalse();
    }

    @Test
    void waitsForABrokerThatIsRejectedAboveTheAcceptedVersion() {
        TestDirectory directory = cluster.createDirectory();
        directory.formationId = cluster.getImage().formationId();
        directory.metadataVersion = 2_000;
        TestBroker rejected = cluster.startBroker(5, directory);
        cluster.waitUntil(() -> !rejected.fatalErrors.isEmpty(), 10_000);

        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportLog(partitionId, 2, new LogPosition(0, 5));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();
        assertThat(queryAwaitedBrokers()).containsExactly(5);
    }

    @Test
    void unregisteredBrokerStaysKnownWhileASearchMayNeedIt() {
        restartWithKnownBrokers(1, 1, 2, 3, 4, 5);
        reportLog(partitionId, 1, new LogPosition(0, 5));
        forceElection();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.getBroker(1).directory.knownBrokerIds).containsExactly(1, 2, 3, 4, 5);

        stopRetainingLogs();
        assertThat(cluster.getBroker(1).directory.knownBrokerIds).containsExactly(1, 2, 3, 4);
    }

    @Test
    void unregisteredBrokerStaysKnownIfTheSettingIsRemovedDuringASearch() {
        restartWithKnownBrokers(1, 1, 2, 3, 4, 5);
        stopRetainingLogs();
        assertThat(cluster.getBroker(1).directory.knownBrokerIds).containsExactly(1, 2, 3, 4, 5);
    }

    /** The lost entries completed a move, so the four recorded replicas have only two logs. */
    @Test
    void moveInTheSurvivingMetadataRequiresNoFurtherLogs() {
        PartitionId movedId = cluster.createPartition("moved", 1, 2);
        cluster.send(new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(movedId, List.of(3, 4))), true));
        cluster.changeIsr(movedId, 1, 2, 3, 4);
        acceptLoss();

        reportLog(movedId, 3, new LogPosition(1, 5));
        reportLog(movedId, 4, new LogPosition(1, 6));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(movedId).leader()).isEqualTo(4);
    }

    @Test
    void electionTimeoutDoesNotEndASearch() {
        cluster.recoveryWaitMs = 1_000;
        acceptLoss();
        reportLog(partitionId, 1, new LogPosition(0, 5));
        reportLog(partitionId, 2, new LogPosition(0, 5));
        completeSearch(1, 2, 3);
        cluster.scheduler.runForMs(RecoveryElectionTest.OBSERVATION_MS);

        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();
        assertThat(queryAwaitedBrokers()).containsExactly(4);
    }

    /** The lost entries include an earlier acceptance, and elections whose leaders wrote no marker. */
    @Test
    void leaderEpochExceedsTheLostEpochsThatNoLogHas() {
        int storedEpoch = cluster.getPartition(partitionId).leaderEpoch() + 1;
        reportLog(partitionId, 1, new LogPosition(storedEpoch, 5));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leaderEpoch()).isGreaterThan(storedEpoch + 1_000);
    }

    @Test
    void reassignmentKeepsTheLogsThatTheSearchFound() {
        reportLog(partitionId, 3, new LogPosition(2, 99));
        reportLog(partitionId, 4, new LogPosition(2, 100));
        completeSearch(1, 2, 3, 4);

        cluster.send(new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(partitionId, List.of(4, 1))), true));

        assertThat(cluster.getPartition(partitionId).targetReplicas()).containsExactly(4, 1);
        assertThat(cluster.getPartition(partitionId).replicas()).contains(3);
    }

    /** Controllers that continued from an old disk elected broker 1, whose log a lost reassignment had deleted. */
    @Test
    void logWithRecordsWinsOverAnEmptyLogWithAHigherEpoch() {
        int highestEpoch = 5 << 20;
        reportLog(partitionId, 1, new LogPosition(highestEpoch, 0));
        reportLog(partitionId, 3, new LogPosition(1, 6_000));
        reportLog(partitionId, 4, new LogPosition(0, 5_000));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
        assertThat(cluster.getPartition(partitionId).leaderEpoch()).isGreaterThan(highestEpoch);
    }

    @Test
    void logWinsOverItsPrefixWithAHigherEpoch() {
        reportEpochMarkers(1, new LogPosition(3, 100), 0, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(1, 6_000), 0, COMMON_MARKER, new EpochMarker(1, 100, 8));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    /** Broker 1 ran 0.2.0 when it replicated the marker of epoch 0. */
    @Test
    void logWinsOverItsPrefixWhoseMarkerHasNoId() {
        reportEpochMarkers(1, new LogPosition(3, 100), 0, new EpochMarker(0, 0, EpochMarker.UNKNOWN_ID));
        reportEpochMarkers(2, new LogPosition(0, 300), 0, new EpochMarker(0, 0, 7));
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @Test
    void logWinsOverItsPrefixWithAHigherStartOffset() {
        reportEpochMarkers(1, new LogPosition(3, 100), 50, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(partitionId).deletedPrefixes().positions())
                .containsExactly(new LogPosition(0, 50));
    }

    @Test
    void forcedElectionAdoptsTheDeletionOfThePrefix() {
        reportEpochMarkers(1, new LogPosition(3, 100), 60, new EpochMarker(1, 50, 8));
        reportEpochMarkers(4, new LogPosition(1, 200), 50, new EpochMarker(1, 50, 8));

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(4);
        assertThat(cluster.getPartition(partitionId).deletedPrefixes().positions())
                .containsExactly(new LogPosition(1, 60));
    }

    @Test
    void forcedElectionAfterARestartOfTheSearchWinnerDoesNotElectItsPrefix() {
        crashSearchWinner();
        cluster.restartBroker(2);
        reportEpochMarkers(1, new LogPosition(3, 100), 0, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @Test
    void forcedElectionWithoutTheSearchWinnerDoesNotElectItsPrefix() {
        crashSearchWinner();
        reportEpochMarkers(1, new LogPosition(3, 100), 0, COMMON_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 299), 0, COMMON_MARKER);

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
    }

    @Test
    void restartedSearchWinnerLeadsAgainAlthoughItsPrefixHasAHigherEpoch() {
        crashSearchWinner();
        cluster.restartBroker(2);
        reportEpochMarkers(1, new LogPosition(3, 100), 0, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 299), 0, COMMON_MARKER);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    /** Broker 3 has followed the winner, so the records of broker 1 from offset 100 on are discarded. */
    @Test
    void secondForcedElectionDoesNotRestoreDiscardedRecords() {
        reportEpochMarkers(2, new LogPosition(0, 100), 0, COMMON_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 90), 0, COMMON_MARKER);
        forceElection();
        int forcedEpoch = cluster.getPartition(partitionId).leaderEpoch();
        cluster.crashBroker(2);
        reportEpochMarkers(3, new LogPosition(forcedEpoch, 100), 0, COMMON_MARKER);
        reportEpochMarkers(1, new LogPosition(0, 300), 0, COMMON_MARKER);

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(3);
    }

    /**
     * A forced election has discarded the records of broker 3 from offset 100 on, and broker 1 has lost its disk. The
     * replies are like those of {@link #unacknowledgedRecordOfAHigherEpochWaitsForTheOperator}.
     */
    @Test
    void discardedRecordsOfALowerEpochWaitForTheOperator() {
        reportEpochMarkers(1, LogPosition.EMPTY, 0);
        reportEpochMarkers(2, new LogPosition(3, 110), 0, COMMON_MARKER, DIVERGENT_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 300), 0, COMMON_MARKER);
        assertSearchWaitsForChoice(2, 3);

        assertThat(chooseWinner(2)).contains("broker 3 may have other records at offsets 100 to 299");
    }

    /** Both logs have followed the search's winner, so the further record of broker 3 is uncommitted. */
    @Test
    void forcedElectionChoosesTheHighestOfTheLogsThatFollowedTheSearchWinner() {
        crashSearchWinner();
        int searchEpoch = cluster.getPartition(partitionId).forcedElectionEpoch();
        var position = new LogPosition(searchEpoch, 300);
        cluster.restartBroker(2);
        reportEpochMarkers(2, position, 0, COMMON_MARKER);
        forceElection();
        position = new LogPosition(cluster.getPartition(partitionId).leaderEpoch(), 300);
        cluster.crashBroker(2);
        cluster.restartBroker(2);
        reportEpochMarkers(2, position, 50, COMMON_MARKER);
        forceElection();
        cluster.crashBroker(2);
        reportEpochMarkers(1, position, 50, COMMON_MARKER);
        reportEpochMarkers(
                3, new LogPosition(searchEpoch, 301), 0, COMMON_MARKER, new EpochMarker(searchEpoch, 300, 8));

        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(1);
    }

    @Test
    void unacknowledgedRecordOfAHigherEpochWaitsForTheOperator() {
        reportUnacknowledgedRecord();
        assertSearchWaitsForChoice(1, 2);

        assertThat(chooseWinner(2))
                .contains("broker 1 may have other records at offsets 100 to 100")
                .doesNotContain("broker 3 may");
    }

    @Test
    void choiceOfAnEmptyLogWithAHigherEpochNamesTheDiscardedRecords() {
        reportLog(partitionId, 1, new LogPosition(9, 0));
        reportLog(partitionId, 2, new LogPosition(0, 300));

        assertThat(chooseWinner(1)).contains("broker 2 may have other records at offsets 0 to 299");
    }

    /** The chosen broker crashes before it stores its epoch marker, so the discarded log is still the highest. */
    @Test
    void forcedElectionDoesNotRevertTheOperatorsChoice() {
        reportUnacknowledgedRecord();
        chooseWinner(2);
        cluster.crashBroker(2);
        cluster.restartBroker(2);
        reportUnacknowledgedRecord();

        assertSearchWaitsForChoice(1, 2);
        chooseWinner(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 101})
    void prefixOfADivergentLogIsNoChoice(long followerEndOffset) {
        reportEpochMarkers(1, new LogPosition(3, 102), 0, COMMON_MARKER, DIVERGENT_MARKER);
        reportEpochMarkers(3, new LogPosition(3, followerEndOffset), 0, COMMON_MARKER, DIVERGENT_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);
        assertSearchWaitsForChoice(1, 2);

        chooseWinner(1);
    }

    /** Broker 2 no longer has the marker of broker 1, but broker 3 has both. */
    @Test
    void logThatContinuesAPrefixOfTheWinnerProvesItsPrefix() {
        var secondMarker = new EpochMarker(1, 100, 8);
        reportEpochMarkers(1, new LogPosition(0, 50), 0, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(1, 300), 100, secondMarker);
        assertSearchWaitsForChoice(2, 1);

        reportEpochMarkers(3, new LogPosition(1, 200), 0, COMMON_MARKER, secondMarker);
        completeSearch(3);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 105})
    void chosenLogAdoptsTheDeletionOfADivergentLogUpToTheirCommonPrefix(long logStartOffset) {
        reportEpochMarkers(2, new LogPosition(0, 110), logStartOffset, COMMON_MARKER);
        reportEpochMarkers(1, new LogPosition(3, 300), 0, COMMON_MARKER, DIVERGENT_MARKER);
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch(), 1);

        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));

        assertThat(cluster.getPartition(partitionId).deletedPrefixes().positions())
                .containsExactly(new LogPosition(3, Math.min(logStartOffset, 100)));
    }

    /** Two histories have used epoch 1 under a release without marker IDs. */
    @Test
    void highestLogIgnoresTheDeletionOfALowerLogThatMayDiverge() {
        EpochMarker marker = new EpochMarker(1, 100, EpochMarker.UNKNOWN_ID);
        reportEpochMarkers(1, new LogPosition(1, 150), 150, marker);
        reportEpochMarkers(2, new LogPosition(1, 300), 0, marker);
        forceElection();

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(partitionId).deletedPrefixes().positions())
                .isEmpty();
    }

    @Test
    void highestLogAppliesTheDeletionOfItsPrefix() {
        reportEpochMarkers(1, new LogPosition(0, 100), 50, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);
        completeSearch(1, 2, 3, 4);

        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(2);
        assertThat(cluster.getPartition(partitionId).deletedPrefixes().positions())
                .containsExactly(new LogPosition(0, 50));
    }

    @Test
    void logsWithoutACommonMarkerWaitForTheOperator() {
        reportEpochMarkers(1, new LogPosition(3, 100), 60, new EpochMarker(1, 50, 8));
        reportEpochMarkers(2, new LogPosition(0, 200), 60, new EpochMarker(0, 0, 7));
        reportEpochMarkers(3, new LogPosition(1, 200), 60, new EpochMarker(1, 50, 9));
        assertSearchWaitsForChoice(1, 3, 2);

        chooseWinner(1);
    }

    /** Brokers 2 and 3 have acknowledged offsets 100 to 109, and broker 1 has another record at offset 100. */
    private void reportUnacknowledgedRecord() {
        reportEpochMarkers(1, new LogPosition(3, 101), 0, COMMON_MARKER, DIVERGENT_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 110), 0, COMMON_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 110), 0, COMMON_MARKER);
    }

    private void assertSearchWaitsForChoice(Integer... brokerIds) {
        completeSearch(1, 2, 3, 4);
        cluster.scheduler.runForMs(RecoveryElectionTest.OBSERVATION_MS);
        forceElection();

        assertThat(cluster.getPartition(partitionId).recovering()).isTrue();
        assertThat(cluster.send(new DescribeQuorumRequest()).elections())
                .flatExtracting(DescribeQuorumRequest.ElectionStatus::divergentLogs)
                .extracting(DescribeQuorumRequest.DivergentLog::brokerId)
                .containsExactly(brokerIds);
    }

    /** Returns the description of the loss. */
    private String chooseWinner(int brokerId) {
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch(), brokerId);
        var response = cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
        assertThat(cluster.getPartition(partitionId).leader()).isEqualTo(brokerId);
        return response.results().getFirst().outcome().message();
    }

    private ReportPositionsRequest.Response reportEpochMarkers(
            int brokerId, LogPosition position, long logStartOffset, EpochMarker... markers) {
        return sendReply(partitionId, brokerId, position, logStartOffset, markers);
    }

    private ReportPositionsRequest.Response sendReply(
            PartitionId id, int brokerId, LogPosition position, long logStartOffset, EpochMarker... markers) {
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                id,
                cluster.getPartition(id).leaderEpoch(),
                broker.directory.id,
                position,
                logStartOffset,
                null,
                null,
                null,
                null,
                List.of(markers),
                /* wasInIsr= */ null);
        return cluster.send(new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply)));
    }

    /** Broker 2 wins over its prefix on broker 1, and crashes before it writes its epoch marker. */
    private void crashSearchWinner() {
        reportEpochMarkers(1, new LogPosition(3, 100), 0, COMMON_MARKER);
        reportEpochMarkers(2, new LogPosition(0, 300), 0, COMMON_MARKER);
        reportEpochMarkers(3, new LogPosition(0, 299), 0, COMMON_MARKER);
        completeSearch(1, 2, 3, 4);
        cluster.crashBroker(2);
    }

    private void forceElection() {
        var target = new ElectLeadersRequest.Target(
                partitionId, cluster.getPartition(partitionId).leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
    }

    private void restartWithKnownBrokers(int brokerId, Integer... knownBrokerIds) {
        TestDirectory directory = cluster.getBroker(brokerId).directory.createCopy();
        directory.knownBrokerIds = List.of(knownBrokerIds);
        cluster.restartBroker(brokerId, directory);
    }

    private void stopRetainingLogs() {
        var defaults = new AlterBrokerConfigsRequest.Broker(BrokerOverrides.CLUSTER_DEFAULT, List.of(), true);
        cluster.send(new AlterBrokerConfigsRequest(List.of(defaults), false));
        cluster.scheduler.runForMs(1_000);
    }

    private List<Integer> queryAwaitedBrokers() {
        return cluster.send(new DescribeQuorumRequest()).searchAwaitedBrokers();
    }

    private void addPartition() {
        var extension = new CreatePartitionsRequest.Topic(partitionId.topicId(), 2, List.of(List.of(4, 1)));
        cluster.send(new CreatePartitionsRequest(List.of(extension), false));
    }

    /** All records of the log are of epoch 0. */
    private void reportLog(PartitionId id, int brokerId, LogPosition position) {
        sendReply(
                id,
                brokerId,
                position,
                0,
                position.offset() == 0 ? new EpochMarker[0] : new EpochMarker[] {COMMON_MARKER});
    }

    private void completeSearch(int... brokerIds) {
        IntStream.of(brokerIds).forEach(brokerId -> reportSearch(brokerId, 0, 1));
    }

    private void reportSearch(int brokerId, int shardIndex, int shardCount) {
        var search = new ReportPositionsRequest.Search(
                cluster.getImage().version(),
                shardIndex,
                shardCount,
                cluster.getBroker(brokerId).directory.knownBrokerIds);
        cluster.send(
                new ReportPositionsRequest(brokerId, cluster.getBroker(brokerId).getEpoch(), List.of(), search));
        cluster.scheduler.runForMs(100);
    }
}
