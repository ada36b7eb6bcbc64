package io.runflat.controller;

import static io.runflat.metadata.BrokerOverrides.CLUSTER_DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerSetting;
import io.runflat.placement.ReassignmentPlanner;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drains, rebalances and directory changes on brokers with limited space. Nothing moves without a request. */
class RequestedMovesTest {
    private EmulatedStorage storage = new EmulatedStorage(BalancerMode.OFF);

    @Test
    void drainCopiesEachReplicaOnceIfTheyFitOnlyWithoutPartialCopies() {
        addBrokers(1_000, 1_000, 120, 280);
        storage.addPartitions(4, 80, 1, 2);

        storage.drainBroker(2);

        assertThat(storage.listAssignments())
                .containsExactlyInAnyOrder(List.of(1, 3), List.of(1, 4), List.of(1, 4), List.of(1, 4));
        assertThat(storage.copyCount).isEqualTo(4);
    }

    @Test
    void rebalanceStartsOnlyTheMoveThatFits() {
        addBrokers(320, 120);
        storage.addPartitions(4, 80, 1);

        storage.rebalanceCluster();

        assertThat(storage.listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(1), List.of(1), List.of(2));
        assertThat(storage.copyCount).isOne();
    }

    @Test
    void completedMoveKeepsItsSpaceUntilTheNextReport() {
        addBrokers(1_000, 100);
        storage.addPartitions(2, 80, 1);
        storage.startDrain(1);
        storage.runStep();
        storage.reporting = false;

        storage.runIntervals(5);

        assertThat(storage.listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(2));
    }

    @Test
    void drainNamesTheNearlyFullBrokerInsteadOfAddingARackConflict() {
        storage.addBroker(1, "a", 1_000);
        storage.addBroker(2, "b", 1_000);
        storage.addBroker(3, "b", 0);
        storage.addBroker(4, "a", 1_000);
        storage.addPartitions(1, 0, 1, 2);
        storage.addPartitions(1, 80, 1, 2);

        storage.startDrain(2);
        storage.runIntervals(5);
        assertThat(storage.getStatus().obstacle())
                .isEqualTo("events1-0 needs 83886080 bytes, but the directories of brokers [3] are nearly full");
        storage.setCapacity(3, 1_000);
        storage.drainBroker(2);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 3));
    }

    @Test
    void redirectionLeavesTheSpaceThatRunningCopiesNeed() {
        addBrokers(1_000, 1_000, 90, 90);
        storage.addPartitions(4, 38, 1, 2);
        storage.mibPerStep = 1;
        storage.startDrain(2);
        storage.runUntil(() -> storage.copyCount == 4);

        storage.setCapacity(3, 0);
        storage.runUntil(() -> countAssignments(List.of(1, 4)) == 2);
        storage.runIntervals(3);
        assertThat(storage.countReplicas(4)).isEqualTo(2);
        storage.setCapacity(3, 90);
        storage.drainBroker(2);

        assertThat(storage.listAssignments())
                .containsExactlyInAnyOrder(List.of(1, 3), List.of(1, 3), List.of(1, 4), List.of(1, 4));
    }

    @Test
    void rebalanceWaitsForADegradedBrokerAndAvoidsANearlyFullOne() {
        addBrokers(1_000, 0, 1_000);
        storage.addPartitions(3, 80, 1);
        setHealth(3, DirectoryHealth.DEGRADED);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        storage.runIntervals(5);
        assertThat(storage.copyCount).isZero();

        setHealth(3, DirectoryHealth.HEALTHY);
        storage.runUntil(() -> !storage.cluster.getImage().overrides().isRebalancing());

        assertThat(storage.listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(1), List.of(3));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"nearly full", "full until the copy is deleted", "full for good", "full before the admission"})
    void rebalanceCancelsAMoveThatNoLongerFits(String state) {
        addBrokers(1_000, 1_000);
        storage.addPartitions(2, 80, 1);
        storage.stepListener = () -> {
            boolean isFull = switch (state) {
                case "nearly full" -> false;
                case "full until the copy is deleted" -> !storage.hasSpareSpace(2);
                default -> storage.copyCount > 0;
            };
            storage.getDirectory(2, 0).health = isFull ? DirectoryHealth.FULL : DirectoryHealth.HEALTHY;
            if (state.equals("full before the admission")) {
                storage.cluster.scheduler.runForMs(isFull ? 500 : 0);
            }
        };
        storage.mibPerStep = 10;
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        storage.runUntil(() -> storage.copyCount == 1);
        storage.setCapacity(2, state.equals("nearly full") || state.contains("deleted") ? 40 : 0);

        storage.runUntil(() -> !storage.cluster.getImage().overrides().isRebalancing());

        assertThat(storage.listAssignments()).containsOnly(List.of(1));
        assertThat(storage.copyCount).isOne();
    }

    @Test
    void rebalanceKeepsItsRackRepairsAfterACancellation() {
        storage.addBroker(1, "a", 10_000);
        storage.addBroker(2, "a", 10_000);
        storage.addBroker(3, "b", 10_000);
        storage.addBroker(4, "c", 10_000);
        storage.addPartitions(10, 80, 1, 2, 3);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_MAX_MOVES, "1");
        storage.mibPerStep = 10;
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        storage.runUntil(() -> storage.copyCount == 1);

        storage.setCapacity(4, 0);
        storage.runUntil(() -> storage.countReplicas(4) == 0);
        storage.setCapacity(4, 10_000);
        storage.rebalanceCluster();

        assertThat(storage.listAssignments()).allMatch(replicas -> replicas.containsAll(List.of(3, 4)));
    }

    @Test
    void pausedPermanentSubstituteIsRedirected() {
        storage = new EmulatedStorage(BalancerMode.OFF, new SubstituteConfig(true, 100, 1_000));
        addBrokers(1_000, 1_000, 1_000, 0);
        storage.addPartitions(1, 80, 1, 2, 3);
        storage.cluster.crashBroker(3);
        storage.runUntil(() -> storage.getPartition(0).getSlotOwner(3) == 4);
        storage.addBroker(5, null, 1_000);

        storage.drainBroker(3);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 5));
    }

    @Test
    void drainCompletesIfOnlyAnotherAssignmentFits() {
        addBrokers(1_000, 100, 100, 50);
        // Brokers 2 and 4 are overcommitted, although 90 + 10, 80 + 20 and 40 would fit.
        int[][] sizesAndDestinations = {{90, 2}, {20, 2}, {80, 4}, {10, 3}, {40, 3}};
        for (int[] move : sizesAndDestinations) {
            storage.addPartitions(1, move[0], 1);
        }
        for (int index = 0; index < sizesAndDestinations.length; index++) {
            storage.reassignPartition(index, sizesAndDestinations[index][1]);
        }
        storage.runIntervals(2);
        storage.releasePins();

        storage.drainBroker(1);
    }

    @Test
    void drainUsesTheSecondDirectoryOfItsOnlyDestination() {
        storage.addBroker(1, null, 1_000);
        storage.addBroker(2, null, 40, 1_000);
        storage.addPartitions(1, 80, 1);
        storage.reassignPartition(0, 2);
        storage.runIntervals(1);
        assertThat(storage.hasSpareSpace(2)).isFalse();

        storage.drainBroker(1);

        assertThat(storage.countLogs(storage.getDirectory(2, 1))).isOne();
    }

    @Test
    void drainRedirectsACopyThatPausesOnTheSameBrokerAgain() {
        addBrokers(1_000, 1_000, 10);
        storage.addPartitions(1, 80, 1);
        storage.mibPerStep = 10;
        storage.startDrain(1);

        for (int copyCount = 1; copyCount <= 3; copyCount++) {
            int expectedCount = copyCount;
            storage.runUntil(() -> storage.copyCount == expectedCount);
            int destinationId = storage.getPartition(0).targetReplicas().getFirst();
            assertThat(destinationId).isEqualTo(copyCount == 2 ? 3 : 2);
            storage.setCapacity(destinationId, 10);
            storage.setCapacity(destinationId == 2 ? 3 : 2, 1_000);
        }
        storage.drainBroker(1);

        assertThat(storage.listAssignments()).containsOnly(List.of(3));
    }

    @Test
    void rebalanceEndsBalancedAfterARedirectionFromOneFullDirectoryOfTwo() {
        storage.addBroker(1, null, 1_000);
        storage.addBroker(2, null, 1_000, 1_000);
        storage.addPartitions(2, 80, 1);
        storage.mibPerStep = 1;
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        storage.runUntil(() -> storage.copyCount == 1);

        storage.setCapacity(2, 0);
        setHealth(2, DirectoryHealth.FULL);
        storage.rebalanceCluster();

        assertThat(storage.listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(2));
    }

    @Test
    void drainSurvivesAControllerFailoverAndDeletesItsSettings() {
        addBrokers(1_000, 1_000, 1_000, 1_000);
        storage.addPartitions(12, 20, 1, 2, 3);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_THROTTLED_RATE, "1000");
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_MAX_MOVES, "2");
        storage.mibPerStep = 5;
        storage.stepListener = () -> assertThat(storage.listPartitions())
                .filteredOn(partition -> !partition.targetReplicas().isEmpty())
                .hasSizeLessThanOrEqualTo(2);
        storage.startDrain(3);
        storage.runUntil(() -> storage.copyCount >= 3);

        storage.cluster.electController(TestCluster.SECOND_CONTROLLER);
        storage.runUntil(() -> !storage.cluster.getImage().overrides().isDraining(3));

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 4));
        assertThat(storage.copyCount).isEqualTo(12);
        assertThat(storage.cluster.getImage().overrides().valuesByBroker())
                .isEqualTo(Map.of(3, Map.of("cordoned.log.dirs", "*")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fenced", "FAILED", "FULL"})
    void drainOfADeadBrokerLeavesAnUnwritableDestination(String fault) {
        addBrokers(1_000, 1_000, 1_000, 1_000, 1_000);
        storage.addPartitions(8, 20, 1, 2, 3);
        storage.cluster.crashBroker(3);
        storage.mibPerStep = 1;
        storage.startDrain(3);
        storage.runUntil(() -> storage.countReplicas(4) > 0);

        if (fault.equals("fenced")) {
            storage.cluster.crashBroker(4);
        } else {
            setHealth(4, DirectoryHealth.valueOf(fault));
        }
        storage.drainBroker(3);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 5));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fenced", "FAILED", "FULL"})
    void moveToAnUnwritableDestinationDoesNotCountAgainstTheLimit(String fault) {
        addBrokers(1_000, 1_000, 1_000, 1_000);
        storage.addPartitions(1, 20, 1);
        storage.addPartitions(1, 20, 1, 2);
        if (fault.equals("fenced")) {
            storage.cluster.crashBroker(4);
        } else {
            setHealth(4, DirectoryHealth.valueOf(fault));
        }
        storage.reassignPartition(0, 4);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_MAX_MOVES, "1");

        storage.drainBroker(2);

        assertThat(storage.getPartition(0).targetReplicas()).containsExactly(4);
    }

    @Test
    void drainWaitsForTheOnlyBrokerOfARackUntilItIsDeclaredLost() {
        storage.addBroker(1, "a", 1_000);
        storage.addBroker(2, "b", 1_000);
        storage.addBroker(3, "b", 1_000);
        storage.addBroker(4, "a", 1_000);
        storage.addPartitions(2, 20, 1, 2);
        storage.cluster.crashBroker(3);
        storage.startDrain(2);
        storage.runIntervals(5);
        assertThat(storage.copyCount).isZero();

        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_LOST_BROKERS, "3");
        storage.drainBroker(2);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 4));
    }

    /** Sends the settings of a first {@code broker drain 2} while broker 3 restarts. */
    @Test
    @ExpectedToFail(value = "ops-3-drain-breaks-racks-during-restart", withExceptions = AssertionError.class)
    void drainKeepsRacksDistinctIfItStartsDuringARestart() {
        storage.addBroker(1, "a", 1_000);
        storage.addBroker(2, "b", 1_000);
        storage.addBroker(3, "b", 1_000);
        storage.addBroker(4, "a", 1_000);
        storage.addPartitions(2, 20, 1, 2);
        storage.cluster.crashBroker(3);
        if (!ReassignmentPlanner.findExpectedBrokerIds(storage.cluster.getImage())
                .contains(3)) {
            storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_LOST_BROKERS, "3");
        }

        storage.startDrain(2);
        storage.runIntervals(3);
        storage.addBroker(3, "b");
        storage.runUntil(() -> !storage.cluster.getImage().overrides().isDraining(2));

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 3));
    }

    /** The move may complete, wait or be rejected. */
    @Test
    @ExpectedToFail(value = "ops-8-directory-move-loops-after-accepted-loss", withExceptions = AssertionError.class)
    void relocationIsNotRepeatedWhileUnassignedLogsAreRetained() {
        storage.addBroker(1, null, 1_000, 1_000);
        storage.addBroker(2, null, 1_000);
        storage.addBroker(3, null, 1_000);
        storage.addPartitions(1, 20, 1, 2, 3);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.RETAIN_UNASSIGNED_LOGS, "true");

        storage.cluster.send(createDirectoryRequest());
        storage.runIntervals(25);

        assertThat(storage.copyCount).as("additions of the replica").isLessThanOrEqualTo(1);
    }

    @Test
    void cordonAloneMovesNothing() {
        addBrokers(1_000, 1_000);
        storage.addPartitions(2, 20, 1);
        storage.releasePins();

        storage.alterSetting(1, BrokerSetting.CORDONED_LOG_DIRS, "*");
        storage.runIntervals(6);

        assertThat(storage.copyCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void replicaMovesToTheRequestedDirectoryThroughAControllerFailover(int brokerCount) {
        startRelocation(brokerCount);
        int lowestCount = brokerCount == 3 ? 2 : 3;
        storage.stepListener =
                () -> assertThat(storage.getPartition(0).getCompleteIsr()).hasSizeGreaterThanOrEqualTo(lowestCount);

        storage.cluster.electController(TestCluster.SECOND_CONTROLLER);
        storage.runUntil(this::hasNoDirectoryTarget);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 3));
        assertThat(storage.getPartition(0).getDirectoryId(1)).isEqualTo(storage.getDirectory(1, 1).id);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "4, 1", "4, 2", "4, 4"})
    void relocationKeepsTheReplicationFactorThroughACrash(int brokerCount, int crashedId) {
        startRelocation(brokerCount);

        storage.cluster.crashBroker(crashedId);
        storage.runIntervals(5);
        assertThat(ReassignmentPlanner.getFinalReplicas(storage.getPartition(0)))
                .hasSize(3);
        storage.addBroker(crashedId, null);
        storage.runUntil(this::hasNoDirectoryTarget);

        assertThat(storage.getPartition(0).getCompleteIsr()).hasSize(3);
    }

    @Test
    void cancellationDoesNotLeaveARelocatedPartitionWithoutItsReplica() {
        startRelocation(3);
        storage.runUntil(() -> storage.copyCount == 1);
        var cancellation = new AlterReassignmentsRequest.Reassignment(storage.partitionIds.getFirst(), null);

        assertThat(storage.cluster
                        .send(new AlterReassignmentsRequest(List.of(cancellation), true))
                        .outcomes())
                .containsExactly(Outcome.SUCCESS);
        storage.runUntil(this::hasNoDirectoryTarget);

        assertThat(storage.getPartition(0).getCompleteIsr()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void reassignmentWithARequestedDirectoryCompletesAfterItsDestinationRestarts() {
        storage.addBroker(1, null, 1_000, 1_000);
        storage.addBroker(2, null, 1_000);
        storage.addBroker(3, null, 1_000);
        storage.addPartitions(1, 20, 3, 2);
        storage.mibPerStep = 1;
        storage.reassignPartition(0, 1, 2);
        assertThat(storage.cluster.send(createDirectoryRequest()).outcomes()).containsExactly(Outcome.SUCCESS);
        storage.runUntil(() -> storage.copyCount == 1);

        restartBroker(1);

        assertRelocationCompletes(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restart before the return", "restart during the return", "cancellation"})
    void relocationDoesNotEndOnTheTemporaryBroker(String event) {
        storage.addBroker(1, "a", 1_000, 1_000);
        storage.addBroker(2, "b", 1_000);
        storage.addBroker(3, "b", 1_000);
        storage.addPartitions(1, 20, 2, 1);
        storage.mibPerStep = 1;
        assertThat(storage.cluster.send(createDirectoryRequest()).outcomes()).containsExactly(Outcome.SUCCESS);
        storage.runUntil(() -> storage.copyCount == (event.contains("before") ? 1 : 2));

        if (event.equals("cancellation")) {
            var cancellation = new AlterReassignmentsRequest.Reassignment(storage.partitionIds.getFirst(), null);
            assertThat(storage.cluster
                            .send(new AlterReassignmentsRequest(List.of(cancellation), true))
                            .outcomes())
                    .containsExactly(Outcome.SUCCESS);
        } else {
            restartBroker(1);
        }

        assertRelocationCompletes(2, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relocationKeepsItsRackThroughARestart(boolean isRequested) {
        storage.addBroker(1, "a", 1_000);
        storage.addBroker(2, "b", 1_000);
        storage.addBroker(3, "c", 1_000);
        storage.addPartitions(isRequested ? 1 : 2, 20, 1, 2, 3);
        storage.addBroker(1, "a", 1_000);
        storage.mibPerStep = 1;
        if (isRequested) {
            assertThat(storage.cluster.send(createDirectoryRequest()).outcomes())
                    .containsExactly(Outcome.SUCCESS);
        } else {
            storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, "true");
        }
        storage.runUntil(() -> storage.copyCount == 1);
        storage.alterSetting(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE, null);
        storage.addBroker(4, "b", 1_000);

        restartBroker(1);

        storage.runUntil(this::hasNoDirectoryTarget);
        assertThat(storage.listAssignments())
                .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder(1, 2, 3));
        assertThat(storage.countLogs(storage.getDirectory(1, 1))).isOne();
    }

    @Test
    void drainDuringARelocationKeepsTheReplicationFactor() {
        startRelocation(3);
        storage.startDrain(2);
        storage.runIntervals(2);

        storage.addBroker(4, null, 1_000);
        storage.drainBroker(2);

        assertThat(storage.getPartition(0).getCompleteIsr()).containsExactlyInAnyOrder(1, 3, 4);
    }

    @Test
    void partitionsThatAreAddedDuringARelocationGetAllReplicas() {
        startRelocation(3);
        storage.runUntil(() -> storage.copyCount == 1);
        TopicId topicId = storage.partitionIds.getFirst().topicId();

        storage.cluster.send(
                new CreatePartitionsRequest(List.of(new CreatePartitionsRequest.Topic(topicId, 2, List.of())), false));

        assertThat(storage.cluster.getPartition(new PartitionId(topicId, 1)).replicas())
                .hasSize(3);
    }

    @Test
    void directoryRequestIsRefusedIfThePartitionWouldLoseItsRedundancy() {
        storage.addBroker(1, null, 1_000, 1_000);
        storage.addBroker(2, null, 1_000);
        storage.addPartitions(1, 20, 1, 2);

        assertThat(storage.cluster
                        .sendExpectingNoChange(createDirectoryRequest())
                        .outcomes()
                        .getFirst()
                        .error())
                .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
    }

    @Test
    void cancelsAReassignmentThatReplacedTheReturnOfARelocation() {
        storage.addBroker(1, null, 1_000, 1_000);
        storage.addBroker(2, null, 1_000);
        storage.addBroker(3, null, 1_000);
        storage.addPartitions(1, 20, 2, 1);
        storage.mibPerStep = 1;
        storage.cluster.send(createDirectoryRequest());
        storage.runUntil(() -> storage.copyCount == 2);
        storage.reassignPartition(0, 3, 1);

        var cancellation = new AlterReassignmentsRequest.Reassignment(storage.partitionIds.getFirst(), null);
        storage.cluster.send(new AlterReassignmentsRequest(List.of(cancellation), true));
        storage.runUntil(() -> storage.getPartition(0).targetReplicas().isEmpty());

        assertThat(storage.getPartition(0).replicas()).contains(2);
        assertRelocationCompletes(2, 1);
    }

    @Test
    void cancelsAHigherReplicationFactorDuringADrain() {
        IntStream.rangeClosed(1, 4).forEach(brokerId -> storage.addBroker(brokerId, null, 1_000, 1_000));
        storage.addPartitions(1, 200, 1, 2);
        storage.mibPerStep = 1;
        storage.reassignPartition(0, 1, 2, 3);
        storage.startDrain(2);
        storage.runUntil(() -> storage.getPartition(0).targetReplicas().contains(4));
        storage.alterSetting(2, BrokerSetting.DRAIN_ENABLE, null);

        var cancellation = new AlterReassignmentsRequest.Reassignment(storage.partitionIds.getFirst(), null);
        storage.cluster.send(new AlterReassignmentsRequest(List.of(cancellation), true));
        storage.runUntil(this::hasNoDirectoryTarget);

        assertThat(storage.getPartition(0).replicas()).containsExactly(1, 2);
    }

    private void restartBroker(int brokerId) {
        String rack = storage.cluster.getImage().brokers().get(brokerId).rack();
        storage.cluster.crashBroker(brokerId);
        storage.runIntervals(5);
        storage.addBroker(brokerId, rack);
    }

    private void assertRelocationCompletes(Integer... expectedReplicas) {
        storage.runUntil(this::hasNoDirectoryTarget);
        assertThat(storage.listAssignments()).containsOnly(List.of(expectedReplicas));
        assertThat(storage.getPartition(0).getDirectoryId(1)).isEqualTo(storage.getDirectory(1, 1).id);
    }

    private void startRelocation(int brokerCount) {
        storage.addBroker(1, null, 1_000, 1_000);
        IntStream.rangeClosed(2, brokerCount).forEach(brokerId -> storage.addBroker(brokerId, null, 1_000));
        storage.addPartitions(1, 20, 1, 2, 3);
        storage.mibPerStep = 5;
        assertThat(storage.cluster.send(createDirectoryRequest()).outcomes()).containsExactly(Outcome.SUCCESS);
        storage.runUntil(() -> !storage.getPartition(0).targetReplicas().isEmpty());
    }

    private AlterReplicaDirectoriesRequest createDirectoryRequest() {
        return new AlterReplicaDirectoriesRequest(
                1,
                List.of(new AlterReplicaDirectoriesRequest.Replica(
                        storage.partitionIds.getFirst(), storage.getDirectory(1, 1).id)));
    }

    private boolean hasNoDirectoryTarget() {
        return storage.cluster.getImage().placements().directoryTargets().isEmpty();
    }

    private void addBrokers(int... capacityMibs) {
        for (int index = 0; index < capacityMibs.length; index++) {
            storage.addBroker(index + 1, null, capacityMibs[index]);
        }
    }

    private void setHealth(int brokerId, DirectoryHealth health) {
        TestDirectory directory = storage.getDirectory(brokerId, 0);
        directory.health = health;
        storage.cluster.waitUntil(
                () -> storage.cluster.getImage().brokers().get(brokerId).getDirectoryHealth(directory.id) == health,
                2_000);
    }

    private long countAssignments(List<Integer> replicas) {
        return storage.listAssignments().stream().filter(replicas::equals).count();
    }
}
