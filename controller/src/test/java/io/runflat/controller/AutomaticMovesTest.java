package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the controller moves without a request, and what it leaves. */
class AutomaticMovesTest {
    private final EmulatedStorage storage = new EmulatedStorage(BalancerMode.ALL);

    @Test
    void newBrokersFillOneAfterTheOther() {
        addBrokers(3);
        storage.addPartitions(20, 10, 1, 2, 3);
        storage.releasePins();

        for (int brokerId = 4; brokerId <= 5; brokerId++) {
            storage.addBroker(brokerId, null, 1_000);
            storage.runIntervals(15);
            assertThat(IntStream.rangeClosed(1, brokerId).mapToLong(storage::countReplicas))
                    .containsOnly(60L / brokerId);
        }
        assertThat(storage.copyCount).isEqualTo(15 + 12);
        assertNothingMoves();
    }

    @Test
    void newDiskFillsWithoutChangingTheAssignments() {
        addBrokers(3);
        storage.addPartitions(10, 10, 1, 2, 3);
        storage.releasePins();

        storage.addBroker(2, null, 1_000);
        storage.runIntervals(15);

        assertThat(storage.countLogs(storage.getDirectory(2, 1))).isEqualTo(5);
        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 3));
        assertThat(storage.cluster.getImage().placements().directoryTargets()).isEmpty();
        assertNothingMoves();
    }

    @Test
    void nearlyFullDirectoryGivesItsLargestReplicasAway() {
        storage.addBroker(1, null, 100);
        storage.addBroker(2, null, 1_000);
        storage.addPartitions(1, 40, 1);
        storage.addPartitions(5, 10, 1);
        storage.addPartitions(6, 10, 2);
        storage.releasePins();

        storage.runIntervals(10);

        assertThat(storage.getPartition(0).replicas()).containsExactly(2);
        assertThat(storage.copyCount).isOne();
        assertNothingMoves();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countBalanceDoesNotUndoASpaceRelief(boolean isRebalancing) {
        storage.addBroker(1, null, 100);
        IntStream.rangeClosed(2, 4).forEach(brokerId -> storage.addBroker(brokerId, null, 1_000));
        storage.addPartitions(3, 30, 1, 2, 3);
        storage.addPartitions(6, 30, 2, 3, 4);
        storage.runIntervals(6);

        if (isRebalancing) {
            storage.rebalanceCluster();
        } else {
            storage.releasePins();
        }
        storage.runIntervals(10);

        assertThat(storage.countReplicas(1)).isEqualTo(2);
        assertNothingMoves();
    }

    @Test
    void completedReliefIsNotRepeatedBeforeTheNextReport() {
        storage.addBroker(1, null, 100);
        storage.addBroker(2, null, 1_000);
        storage.addPartitions(9, 10, 1);
        storage.addPartitions(9, 10, 2);
        storage.releasePins();
        storage.runUntil(() -> storage.copyCount > 0);

        storage.reporting = false;
        storage.runIntervals(15);
        assertThat(storage.countReplicas(1)).isGreaterThanOrEqualTo(7);
        storage.reporting = true;
        storage.runIntervals(10);

        assertThat(storage.countReplicas(1)).isEqualTo(7);
        assertThat(storage.copyCount).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void addedCapacityRelievesDirectoriesThatAreAllFull(boolean addsBrokers) {
        IntStream.rangeClosed(1, 3).forEach(brokerId -> storage.addBroker(brokerId, null, 100));
        storage.addPartitions(10, 10, 1, 2, 3);
        storage.releasePins();
        List<TestDirectory> directories = IntStream.rangeClosed(1, 3)
                .mapToObj(brokerId -> storage.getDirectory(brokerId, 0))
                .toList();
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            storage.addBroker(addsBrokers ? brokerId + 3 : brokerId, null, 1_000);
            storage.runStep();
            storage.runStep();
        }
        storage.stepListener = () -> {
            directories.forEach(directory -> directory.health =
                    storage.countLogs(directory) > 8 ? DirectoryHealth.FULL : DirectoryHealth.HEALTHY);
            assertThat(storage.listAssignments()).allMatch(replicas -> replicas.size() >= 2);
        };

        storage.runIntervals(30);

        assertThat(directories).allMatch(directory -> storage.countLogs(directory) <= 8);
        assertThat(storage.listAssignments()).allMatch(replicas -> replicas.size() == 3);
    }

    @Test
    void impossibleReliefIsReportedAndMovesNothing() {
        storage.addBroker(1, null, 100);
        storage.addBroker(2, null, 100);
        storage.addPartitions(1, 90, 1);
        storage.addPartitions(1, 70, 2);
        storage.releasePins();

        assertNothingMoves();

        assertThat(storage.getStatus().obstacle()).contains("of broker 1 is nearly full");
    }

    @Test
    void rackConflictIsRepairedOnceTheThirdRackHasSpace() {
        storage.addBroker(1, "a", 1_000);
        storage.addBroker(2, "a", 1_000);
        storage.addBroker(3, "b", 1_000);
        storage.addBroker(4, "c", 0);
        storage.addPartitions(2, 10, 1, 2, 3);
        storage.releasePins();
        assertNothingMoves();

        storage.setCapacity(4, 1_000);
        storage.runIntervals(10);

        assertThat(storage.listAssignments()).allMatch(replicas -> replicas.containsAll(List.of(3, 4)));
    }

    @Test
    void moveToACrashedBrokerIsCancelled() {
        addBrokers(4);
        storage.addPartitions(8, 10, 1, 2, 3);
        storage.releasePins();
        storage.mibPerStep = 0;
        storage.runUntil(() -> storage.copyCount > 0);

        storage.cluster.crashBroker(4);
        storage.runIntervals(2);

        assertThat(storage.listAssignments()).containsOnly(List.of(1, 2, 3));
    }

    @Test
    void busyLeadersSpreadOneAtATimeAndThenStay() {
        addBusyPartitions();
        storage.releasePins();
        storage.stepListener = () -> assertThat(storage.listPartitions())
                .filteredOn(partition -> partition.handoverTarget() != PartitionInfo.NO_BROKER)
                .hasSizeLessThanOrEqualTo(2);

        storage.runIntervals(10);

        assertThat(countLeaders()).isEqualTo(Map.of(1, 4L, 2, 4L, 3, 4L));
        assertThat(storage.getStatus().busiestShardPercent()).isEqualTo(100);
        assertThat(storage.copyCount).isZero();
        assertNothingMoves();
    }

    @Test
    void busyReplicasAreExchangedForIdleOnes() {
        addBrokers(2);
        storage.addPartitions(2, 10, 1);
        storage.addPartitions(2, 10, 2);
        storage.partitionIds.subList(0, 2).forEach(partitionId -> storage.batchRates.put(partitionId, 5_000));
        storage.releasePins();

        storage.runIntervals(10);

        assertThat(storage.listAssignments().subList(0, 2)).containsExactlyInAnyOrder(List.of(1), List.of(2));
        assertThat(storage.countReplicas(1)).isEqualTo(2);
        assertNothingMoves();
    }

    @Test
    void brokerWhoseShardsWaitGivesLeadersAwayInTwoSteps() {
        addBrokers(3);
        storage.addPartitions(30, 10, 1, 2, 3);
        storage.partitionIds.forEach(partitionId -> storage.batchRates.put(partitionId, 1_000));
        storage.releasePins();
        storage.runIntervals(45);
        assertThat(countLeaders()).containsEntry(1, 10L);

        storage.shardDelaysMicros.put(1, 5_000L);
        storage.runUntil(() -> countLeaders().get(1) < 10);
        storage.runIntervals(3);
        assertThat(countLeaders().get(1)).isBetween(7L, 8L);
        storage.runIntervals(15);

        assertThat(countLeaders().get(1)).isBetween(4L, 5L);
        assertThat(storage.copyCount).isZero();
        assertNothingMoves();
    }

    @Test
    void delayThatAllBrokersShareMovesNothing() {
        addBusyPartitions();
        storage.releasePins();
        storage.runIntervals(10);

        IntStream.rangeClosed(1, 3)
                .forEach(brokerId -> storage.shardDelaysMicros.put(brokerId, 4_000L + 1_000L * brokerId));

        assertNothingMoves();
    }

    @Test
    void explicitAssignmentsStay() {
        addBusyPartitions();
        storage.addBroker(4, null, 1_000);

        assertNothingMoves();
    }

    @Test
    void reassignedPartitionStaysAlsoAfterAFailover() {
        addBusyPartitions();
        storage.releasePins();
        IntStream.range(0, 10).forEach(index -> storage.reassignPartition(index, 1, 3, 2));
        storage.cluster.electController(TestCluster.SECOND_CONTROLLER);

        storage.runIntervals(10);

        assertThat(storage.listAssignments().subList(0, 10)).containsOnly(List.of(1, 3, 2));
        assertThat(countLeaders()).isEqualTo(Map.of(1, 10L, 2, 1L, 3, 1L));
    }

    @Test
    void leaderOfAProducerWithoutIdempotenceStays() {
        addBusyPartitions();
        storage.releasePins();
        storage.unsequencedIds.addAll(storage.partitionIds);

        assertNothingMoves();
    }

    @Test
    void producerWithoutIdempotenceThatConnectsDuringACopyKeepsItsLeader() {
        storage.addBroker(1, null, 10_000);
        storage.addPartitions(4, 100, 1);
        storage.releasePins();
        storage.mibPerStep = 1;
        storage.addBroker(2, null, 10_000);
        storage.runUntil(() -> storage.copyCount > 0);

        storage.unsequencedIds.addAll(storage.partitionIds);
        storage.runIntervals(20);

        assertThat(storage.listAssignments()).containsOnly(List.of(1));
        assertNothingMoves();
    }

    @Test
    void nearlyIdleBrokerKeepsItsLeaders() {
        addBusyPartitions();
        storage.releasePins();
        storage.batchRates.replaceAll((_, _) -> 10);

        assertNothingMoves();
    }

    @Test
    void dynamicModeOverridesTheControllers() {
        addBusyPartitions();
        storage.addBroker(4, null, 1_000);
        storage.releasePins();

        storage.alterSetting(BrokerOverrides.CLUSTER_DEFAULT, BrokerSetting.BALANCER_MODE, "off");
        assertNothingMoves();
        storage.alterSetting(BrokerOverrides.CLUSTER_DEFAULT, BrokerSetting.BALANCER_MODE, "leaders");
        storage.runIntervals(10);

        assertThat(countLeaders()).isEqualTo(Map.of(1, 4L, 2, 4L, 3, 4L));
        assertThat(storage.copyCount).isZero();
    }

    private void addBrokers(int count) {
        IntStream.rangeClosed(1, count).forEach(brokerId -> storage.addBroker(brokerId, null, 1_000));
    }

    private void addBusyPartitions() {
        addBrokers(3);
        storage.addPartitions(12, 10, 1, 2, 3);
        storage.partitionIds.forEach(partitionId -> storage.batchRates.put(partitionId, 1_000));
    }

    private Map<Integer, Long> countLeaders() {
        return storage.listPartitions().stream()
                .collect(Collectors.groupingBy(PartitionInfo::leader, Collectors.counting()));
    }

    /** Runs for longer than a leader rests after its move. */
    private void assertNothingMoves() {
        List<PartitionInfo> partitions = storage.listPartitions();
        storage.runIntervals(35);
        assertThat(storage.listPartitions()).isEqualTo(partitions);
    }
}
