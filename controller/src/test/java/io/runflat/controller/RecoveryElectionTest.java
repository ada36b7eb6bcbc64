package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.OffsetRange;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryElectionTest {
    /** Long enough to show that no timeout ends a recovery election. */
    static final long OBSERVATION_MS = 60_000;

    private static final long TIMEOUT_MS = 10_000;

    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @Test
    void removesRestartedBrokerFromIsrEvenAsLastMember() {
        restartAllBrokers();
        assertThat(getPartition().isr()).isEmpty();
        assertThat(getPartition().leader()).isEqualTo(PartitionInfo.NO_BROKER);
        assertThat(getPartition().recovering()).isTrue();
    }

    @Test
    void electsHighestEpochThenOffsetOnceAllReplicasResponded() {
        restartAllBrokers();
        int recoveryEpoch = getPartition().leaderEpoch();
        cluster.reportPosition(partitionId, 1, 0, 900);
        cluster.reportPosition(partitionId, 2, 1, 500);
        assertThat(getPartition().recovering()).isTrue();
        cluster.reportPosition(partitionId, 3, 1, 501);

        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(getPartition().isr()).containsExactly(3);
        assertThat(getPartition().leaderEpoch()).isEqualTo(recoveryEpoch + 1);
        assertThat(getPartition().forcedElectionEpoch()).isEqualTo(-1);
    }

    /** Broker 1 was down during a DeleteRecords request, which does not change the log end. */
    @Test
    void electsHighestLogStartAmongEqualPositions() {
        restartAllBrokers();
        cluster.send(cluster.createReply(partitionId, 1, new LogPosition(0, 9), 0L));
        cluster.send(cluster.createReply(partitionId, 2, new LogPosition(0, 8), 6L));
        cluster.send(cluster.createReply(partitionId, 3, new LogPosition(0, 9), 5L));

        assertThat(getPartition().leader()).isEqualTo(3);
    }

    /** Broker 1 or 2 may have lost, unnoticed, a record whose other copy is on broker 3. */
    @Test
    void waitsWithoutTimeoutForReplicaThatMayHoldTheOnlyOtherCopy() {
        respondWithoutThirdBroker();
        cluster.scheduler.runForMs(OBSERVATION_MS);
        assertThat(getPartition().recovering()).isTrue();
        assertThat(findAwaitedBrokers()).containsExactly(3);

        cluster.restartBroker(3);
        cluster.reportPosition(partitionId, 3, 0, 7);
        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(findAwaitedBrokers()).isEmpty();
    }

    @Test
    void endsWaitWhenAwaitedBrokerRegistersWithoutItsDirectory() {
        respondWithoutThirdBroker();
        cluster.restartBroker(3, cluster.createDirectory());
        cluster.waitUntil(() -> getPartition().leader() == 2, 400);
    }

    @Test
    void waitsForFailedDirectoryUntilItIsReplaced() {
        failThirdDirectory();
        cluster.scheduler.runForMs(OBSERVATION_MS);
        assertThat(getPartition().recovering()).isTrue();
        assertThat(findAwaitedBrokers()).containsExactly(3);

        cluster.restartBroker(3, cluster.createDirectory());
        cluster.waitUntil(() -> getPartition().leader() == 2, 400);
    }

    @Test
    void forcedElectionEndsWaitForFailedDirectory() {
        failThirdDirectory();

        ElectLeadersRequest.Result result =
                cluster.send(createForcedElection(false)).results().getFirst();

        assertThat(result.outcome().message()).contains("may exist only on the unavailable brokers [3]");
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void configuredTimeoutEndsWaitForFailedDirectory() {
        configureTimeout();
        failThirdDirectory();
        cluster.scheduler.runForMs(TIMEOUT_MS - 2_000);
        assertThat(getPartition().recovering()).isTrue();
        cluster.waitUntil(() -> getPartition().leader() == 2, 2_000);
    }

    @Test
    void doesNotWaitForFailedDirectoryOfSupersededReplica() {
        supersedeThirdBroker();
        failThirdDirectory();
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    /** The other directory of broker 3 has an obsolete copy. */
    @Test
    void replyFromAnotherDirectoryDoesNotEndWaitForUnopenedDirectory() {
        respondWithoutThirdBroker();
        cluster.unopenedDirectoryIndexes = List.of(0);
        cluster.restartBroker(3, cluster.createDirectory());
        cluster.reportPosition(partitionId, 3, 0, 1);
        cluster.scheduler.runForMs(OBSERVATION_MS);

        assertThat(getPartition().recovering()).isTrue();
        assertThat(findAwaitedBrokers()).containsExactly(3);
    }

    @Test
    void forcedElectionElectsTheChosenBrokerAndNamesHigherPositions() {
        respondWithoutThirdBroker();

        ElectLeadersRequest.Result result =
                cluster.send(createChosenElection(1)).results().getFirst();

        assertThat(result.outcome().message()).contains("broker 2 has the higher position (epoch 0, offset 6)");
        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().directories()).endsWith(DirectoryId.REVOKED, DirectoryId.REVOKED);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, -1})
    void forcedElectionRejectsBrokerWithoutReply(int brokerId) {
        respondWithoutThirdBroker();

        assertThat(cluster.sendExpectingNoChange(createChosenElection(brokerId)).results())
                .extracting(result -> result.outcome().error())
                .containsExactly(ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    }

    /** Brokers 1 and 2 stored offset 6. Broker 1 has lost it unnoticed, and the directory of broker 2 recovers. */
    @Test
    void electsTheOnlyCopyAfterItsDirectoryRecovers() {
        supersedeThirdBroker();
        restartAllBrokers();
        cluster.getBroker(2).directory.health = DirectoryHealth.FAILED;
        cluster.reportPosition(partitionId, 1, 0, 6);
        cluster.reportPosition(partitionId, 3, 0, 2);
        cluster.scheduler.runForMs(1_000);

        cluster.getBroker(2).directory.health = DirectoryHealth.HEALTHY;
        cluster.restartBroker(2);
        cluster.reportPosition(partitionId, 2, 0, 7);

        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void doesNotWaitForSupersededReplica() {
        supersedeThirdBroker();
        respondWithoutThirdBroker();
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void waitsForFormerIsrMemberUntilTheLeaderConfirmsOtherCopies() {
        cluster.changeIsr(partitionId, 1, 2);
        respondWithoutThirdBroker();
        assertThat(findAwaitedBrokers()).containsExactly(3);
    }

    @Test
    void waitsForSupersededReplicaThatWasReadmitted() {
        supersedeThirdBroker();
        cluster.changeIsr(partitionId, 1, 2, 3);
        respondWithoutThirdBroker();
        assertThat(findAwaitedBrokers()).containsExactly(3);
    }

    @Test
    void previewNamesAbsentBrokerAndMissingRanges() {
        respondWithoutThirdBroker();
        List<OffsetRange> missingRanges = List.of(new OffsetRange(0, 2), new OffsetRange(3, 5));
        sendReply(2, missingRanges, false, 0);

        ElectLeadersRequest.Result preview = cluster.sendExpectingNoChange(createForcedElection(true))
                .results()
                .getFirst();

        assertThat(preview.mayLoseRecords()).isTrue();
        assertThat(preview.outcome().message())
                .contains("may exist only on the unavailable brokers [3]", "lacks offsets 0 to 1, offsets 3 to 4");
        assertThat(preview.replicas().get(1).missingRanges()).isEqualTo(missingRanges);
    }

    @Test
    void startsConfiguredTimeoutWithEnoughIntactReplies() {
        configureTimeout();
        restartAllBrokers();
        cluster.reportPosition(partitionId, 1, 0, 5);
        cluster.scheduler.runForMs(2 * TIMEOUT_MS);
        cluster.reportPosition(partitionId, 2, 0, 6);
        cluster.scheduler.runForMs(TIMEOUT_MS - 200);
        assertThat(getPartition().recovering()).isTrue();
        cluster.waitUntil(() -> getPartition().leader() == 2, 400);
    }

    @Test
    void brokerRestartDoesNotRestartConfiguredTimeout() {
        configureTimeout();
        respondWithoutThirdBroker();
        cluster.scheduler.runForMs(TIMEOUT_MS - 2_000);
        cluster.restartBroker(2);
        cluster.scheduler.runForMs(100);
        cluster.reportPosition(partitionId, 2, 0, 6);
        cluster.waitUntil(() -> getPartition().leader() == 2, 2_200);
    }

    @Test
    void controllerChangeDoesNotRestartConfiguredTimeout() {
        configureTimeout();
        respondWithoutThirdBroker();
        cluster.scheduler.runForMs(TIMEOUT_MS - 2_000);
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        cluster.scheduler.runForMs(500);
        List.of(1, 2).forEach(brokerId -> sendReply(brokerId, List.of(), false, TIMEOUT_MS - 1_500));
        assertThat(getPartition().recovering()).isTrue();
        cluster.waitUntil(() -> !getPartition().recovering(), 1_700);
    }

    @Test
    void configuredTimeoutDoesNotCountReplicaThatDiscardedAFrame() {
        configureTimeout();
        respondWithoutThirdBroker();
        sendReply(2, List.of(), true, 0);
        cluster.restartBroker(2);
        cluster.reportPosition(partitionId, 2, 0, 6);
        cluster.scheduler.runForMs(2 * TIMEOUT_MS);
        assertThat(getPartition().recovering()).isTrue();
    }

    @Test
    void doesNotCountReplyFromWipedDirectory() {
        restartAllBrokers();
        cluster.restartBroker(2, cluster.createDirectory());
        cluster.reportPosition(partitionId, 1, 0, 5);
        cluster.reportPosition(partitionId, 2, LogPosition.NO_EPOCH, 0);
        cluster.scheduler.runForMs(OBSERVATION_MS);
        assertThat(getPartition().recovering()).isTrue();

        cluster.reportPosition(partitionId, 3, 0, 9);
        assertThat(getPartition().leader()).isEqualTo(3);
    }

    /** Its position may be in memory only, so recording its directory would count an empty disk as a copy. */
    @Test
    void doesNotElectWipedReplicaWithHighestPosition() {
        DirectoryId recordedId = getPartition().getDirectoryId(2);
        restartAllBrokers();
        cluster.restartBroker(2, cluster.createDirectory());
        cluster.reportPosition(partitionId, 1, 0, 5);
        cluster.reportPosition(partitionId, 2, 0, 6);
        assertThat(cluster.sendExpectingNoChange(createForcedElection(true)).results())
                .extracting(ElectLeadersRequest.Result::leader, ElectLeadersRequest.Result::mayLoseRecords)
                .containsExactly(tuple(2, true));

        cluster.reportPosition(partitionId, 3, 0, 4);

        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().getDirectoryId(2)).isEqualTo(recordedId);
    }

    /** Broker 3 deletes its log when the cancellation removes it, and neither epoch in its response changes. */
    @Test
    void doesNotElectReplicaThatWasRemovedAndAddedAfterItsReply() {
        PartitionId movedId = cluster.createAllMembersPartition("moved", 1, 2);
        reassignPartition(movedId, List.of(2, 3));
        List.of(1, 2).forEach(cluster::restartBroker);
        cluster.reportPosition(movedId, 3, 0, 6);
        reassignPartition(movedId, null);
        reassignPartition(movedId, List.of(2, 3));

        cluster.reportPosition(movedId, 1, 0, 5);
        cluster.reportPosition(movedId, 2, 0, 4);

        assertThat(cluster.getPartition(movedId).leader()).isEqualTo(1);
    }

    @Test
    void voidsReplyWhenItsBrokerRegistersAgain() {
        restartAllBrokers();
        cluster.reportPosition(partitionId, 1, 0, 900);
        cluster.restartBroker(1);
        cluster.reportPosition(partitionId, 2, 0, 500);
        cluster.reportPosition(partitionId, 3, 0, 400);
        assertThat(getPartition().recovering()).isTrue();

        cluster.reportPosition(partitionId, 1, 0, 450);
        assertThat(getPartition().leader()).isEqualTo(2);
    }

    @Test
    void electsFencedIsrMemberThatResumesWithoutRestart() {
        cluster.changeIsr(partitionId, 1, 2);
        cluster.crashBroker(1);
        cluster.getBroker(2).process.pause();
        cluster.waitUntil(() -> getPartition().recovering(), 2_000);
        cluster.getBroker(2).process.resume();
        cluster.waitUntil(() -> getPartition().leader() == 2, 300);
        assertThat(getPartition().recovering()).isFalse();
    }

    @Test
    void staysOfflineWithTwoWipedDirectoriesUntilElectionIsForced() {
        cluster.restartBroker(1, cluster.createDirectory());
        cluster.restartBroker(2, cluster.createDirectory());
        cluster.restartBroker(3);
        assertThat(cluster.sendExpectingNoChange(createForcedElection(false))
                        .results()
                        .getFirst()
                        .outcome()
                        .error())
                .isEqualTo(ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE);
        cluster.reportPosition(partitionId, 1, LogPosition.NO_EPOCH, 0);
        cluster.reportPosition(partitionId, 2, LogPosition.NO_EPOCH, 0);
        cluster.reportPosition(partitionId, 3, 0, 7);
        cluster.scheduler.runForMs(OBSERVATION_MS);

        ElectLeadersRequest.Result preview = cluster.sendExpectingNoChange(createForcedElection(true))
                .results()
                .getFirst();
        assertThat(preview.leader()).isEqualTo(3);
        assertThat(preview.mayLoseRecords()).isTrue();
        assertThat(preview.replicas())
                .containsExactly(
                        new ReplicaPosition(1, LogPosition.EMPTY, false, null),
                        new ReplicaPosition(2, LogPosition.EMPTY, false, null),
                        new ReplicaPosition(3, new LogPosition(0, 7), true, null));

        cluster.send(createForcedElection(false));
        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(getPartition().forcedElectionEpoch())
                .isEqualTo(getPartition().leaderEpoch());
    }

    /** Brokers 2 and 3 had committed more than broker 1, so they discard their logs and are still catching up. */
    @Test
    void doesNotCountOtherReplicasAsIntactAfterLossyForcedElection() {
        restartAllBrokers();
        cluster.reportPosition(partitionId, 1, 0, 50);
        cluster.send(createForcedElection(false));
        cluster.crashBroker(1);
        cluster.waitUntil(() -> getPartition().recovering(), 2_000);

        cluster.reportPosition(partitionId, 2, 0, 3);
        cluster.reportPosition(partitionId, 3, LogPosition.NO_EPOCH, 0);
        cluster.scheduler.runForMs(OBSERVATION_MS);

        assertThat(getPartition().leader()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void countsReplicaAsIntactOnceReadmittedAfterForcedElection() {
        restartAllBrokers();
        cluster.reportPosition(partitionId, 1, 0, 50);
        cluster.send(createForcedElection(false));
        cluster.changeIsr(partitionId, 1, 2);
        restartAllBrokers();

        List.of(1, 2, 3).forEach(brokerId -> cluster.reportPosition(partitionId, brokerId, 2, 60));

        assertThat(getPartition().leader()).isEqualTo(1);
    }

    @Test
    void forcedWinnerLeadsAgainOnceEveryRevokedReplicaHasResponded() {
        restartAfterForcedElection();
        cluster.reportPosition(partitionId, 1, 0, 50);
        cluster.reportPosition(partitionId, 2, 0, 50);
        cluster.scheduler.runForMs(OBSERVATION_MS);
        assertThat(getPartition().leader()).isEqualTo(PartitionInfo.NO_BROKER);

        cluster.reportPosition(partitionId, 3, 0, 3);

        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().directories()).endsWith(DirectoryId.REVOKED, DirectoryId.REVOKED);
    }

    @Test
    void forcedWinnerDoesNotLeadAgainBelowARevokedReplica() {
        restartAfterForcedElection();

        cluster.reportPosition(partitionId, 1, 0, 40);
        List.of(2, 3).forEach(brokerId -> cluster.reportPosition(partitionId, brokerId, 0, 50));
        cluster.scheduler.runForMs(OBSERVATION_MS);

        assertThat(getPartition().leader()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void forcedWinnerDoesNotLeadAgainFromAnotherDirectory() {
        restartAfterForcedElection();
        cluster.restartBroker(1, cluster.createDirectory());

        List.of(1, 2, 3).forEach(brokerId -> cluster.reportPosition(partitionId, brokerId, LogPosition.NO_EPOCH, 0));
        cluster.scheduler.runForMs(OBSERVATION_MS);

        assertThat(getPartition().leader()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    private void restartAfterForcedElection() {
        restartAllBrokers();
        cluster.reportPosition(partitionId, 1, 0, 50);
        cluster.send(createForcedElection(false));
        restartAllBrokers();
    }

    private void configureTimeout() {
        cluster.recoveryWaitMs = TIMEOUT_MS;
        cluster.restartControllers(cluster.log, TestCluster.CLUSTER_ID);
        cluster.scheduler.runForMs(1_000);
    }

    private void supersedeThirdBroker() {
        cluster.changeIsr(partitionId, 1, 2);
        cluster.sendProposal(partitionId, Action.CONFIRM_MIN_INSYNC_REPLICAS, 1, 2);
    }

    private void respondWithoutThirdBroker() {
        cluster.crashBroker(3);
        List.of(1, 2).forEach(cluster::restartBroker);
        cluster.reportPosition(partitionId, 1, 0, 5);
        cluster.reportPosition(partitionId, 2, 0, 6);
    }

    private void failThirdDirectory() {
        respondWithoutThirdBroker();
        cluster.restartBroker(3);
        cluster.getBroker(3).directory.health = DirectoryHealth.FAILED;
        cluster.scheduler.runForMs(1_000);
    }

    private ElectLeadersRequest createChosenElection(int brokerId) {
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch(), brokerId);
        return new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false);
    }

    private void sendReply(int brokerId, List<OffsetRange> missingRanges, boolean discardedFrame, long waitedMs) {
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                getPartition().leaderEpoch(),
                broker.directory.id,
                new LogPosition(0, 6),
                0L,
                !missingRanges.isEmpty(),
                missingRanges,
                discardedFrame,
                waitedMs,
                null,
                /* wasInIsr= */ null);
        cluster.send(new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply)));
    }

    private List<Integer> findAwaitedBrokers() {
        return AwaitedReplicas.findAwaitedBrokers(
                getPartition(), cluster.getImage().brokers());
    }

    private ElectLeadersRequest createForcedElection(boolean dryRun) {
        ElectLeadersRequest.Target target =
                new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());
        return new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), dryRun);
    }

    private void reassignPartition(PartitionId id, @Nullable List<Integer> targetReplicas) {
        cluster.send(new AlterReassignmentsRequest(
                List.of(new AlterReassignmentsRequest.Reassignment(id, targetReplicas)), true));
        assertThat(cluster.getPartition(id).replicas().contains(3)).isEqualTo(targetReplicas != null);
    }

    private void restartAllBrokers() {
        List.of(1, 2, 3).forEach(cluster::restartBroker);
    }

    private PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }
}
