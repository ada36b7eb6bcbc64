package io.runflat.controller;

import static io.runflat.metadata.Substitute.Role.PERMANENT;
import static io.runflat.metadata.Substitute.Role.RETIRING;
import static io.runflat.metadata.Substitute.Role.TEMPORARY;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicDefaults;
import io.runflat.placement.ReassignmentPlanner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When and where the controller assigns substitutes, and when it retires them. */
class SubstitutePolicyTest extends SubstituteFixture {
    @Test
    void coversTwoCrashesAndSwapsAtTheMinimumIsrSize() {
        startCluster(5);
        cluster.crashBroker(3);
        cluster.crashBroker(2);
        assertThat(getPartition().isr()).containsExactly(1, 2);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, TEMPORARY), new Substitute(5, 2, TEMPORARY));
        changeIsr(List.of(1, 5), List.of(5));
    }

    @ParameterizedTest
    @CsvSource({"DEGRADED, 1", "FAILED, 1", "FULL, 0"})
    void coversUnhealthyDirectoriesExceptFullOnes(DirectoryHealth health, int expectedCount) {
        startCluster(4);
        cluster.getBroker(3).directory.health = health;
        runForMs(300);
        assertThat(getPartition().isr()).containsExactly(1, 2);
        assertThat(getSubstitutes()).hasSize(expectedCount);
    }

    @Test
    void stoppingBrokerStaysInTheIsrUntilItIsSwapped() {
        startCluster(4);
        CompletableFuture<Void> shutdown = cluster.getBroker(3).lifecycle.shutDown(10_000);
        runForMs(2_000);
        assertThat(getPartition().isr()).containsExactly(1, 2, 3);
        assertThat(shutdown).isNotDone();

        changeIsr(List.of(1, 2, 4), List.of(4));
        cluster.waitUntil(shutdown::isDone, 300);
    }

    @Test
    void stoppingBrokerWaitsNeitherWithoutASpareNorForAFailedOne() {
        startCluster(4);
        CompletableFuture<Void> shutdown = cluster.getBroker(3).lifecycle.shutDown(10_000);
        runForMs(500);
        cluster.crashBroker(4);
        cluster.waitUntil(shutdown::isDone, 300);
        assertThat(getPartition().isr()).containsExactly(1, 2);
        assertThat(getSubstitutes()).isEmpty();
    }

    @Test
    void returnDelayDoublesOnFlappingUpToItsLimit() {
        startCluster(4);
        for (long delayMs : List.of(RETURN_DELAY_MS, 2 * RETURN_DELAY_MS, 2 * RETURN_DELAY_MS, 2 * RETURN_DELAY_MS)) {
            cluster.getBroker(3).process.pause();
            cluster.waitUntil(() -> cluster.isFenced(3), 3_000);
            runForMs(300);
            changeIsr(List.of(1, 2, 4), List.of(4));
            cluster.getBroker(3).process.resume();
            assertThirdReturnsAfter(delayMs);
        }
    }

    @Test
    void returnDelayOfADegradedDirectoryDoesNotDouble() {
        startCluster(4);
        for (int flapCount = 0; flapCount < 3; flapCount++) {
            cluster.getBroker(3).directory.health = DirectoryHealth.DEGRADED;
            runForMs(300);
            changeIsr(List.of(1, 2, 4), List.of(4));
            cluster.getBroker(3).directory.health = DirectoryHealth.HEALTHY;
            assertThirdReturnsAfter(RETURN_DELAY_MS);
        }
    }

    @Test
    void recoveredDirectoryTakesItsSlotsBackInBatches() {
        startCluster(4);
        List<PartitionId> partitionIds = IntStream.range(0, 100)
                .mapToObj(index -> cluster.createPartition("topic" + index, 1, 2, 3))
                .toList();
        LongSupplier countReturned = () -> partitionIds.stream()
                .filter(id -> cluster.getPartition(id).isPreferredMember(3))
                .count();
        cluster.getBroker(3).directory.health = DirectoryHealth.DEGRADED;
        runForMs(1_000);
        cluster.getBroker(3).directory.health = DirectoryHealth.HEALTHY;
        cluster.waitUntil(() -> countReturned.getAsLong() > 0, 2 * RETURN_DELAY_MS);

        assertThat(countReturned.getAsLong()).isLessThanOrEqualTo(8);
        runForMs(4_000);
        assertThat(countReturned.getAsLong()).isEqualTo(100);
    }

    private void assertThirdReturnsAfter(long delayMs) {
        runForMs(delayMs - 500);
        assertThat(getPartition().canEnterSlot(3)).isFalse();
        cluster.waitUntil(() -> getPartition().canEnterSlot(3), 1_500);
        changeIsr(List.of(1, 2, 3), List.of());
        assertThat(releaseReplicas()).isEqualTo(ControllerError.NONE);
    }

    @Test
    void wipedBrokerTakesItsSlotBackAfterATenthOfTheDelay() {
        startCluster(4);
        substituteThirdBroker();
        cluster.restartBroker(3, cluster.createDirectory());
        cluster.waitUntil(() -> getPartition().canEnterSlot(3), RETURN_DELAY_MS / 10 + 500);
        assertThat(getPartition().shouldBackfill(3)).isTrue();
        assertThat(getPartition().shouldBackfill(4)).isFalse();
    }

    @Test
    void replacesAFailedSubstitute() {
        startCluster(5);
        substituteThirdBroker();
        cluster.crashBroker(4);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, RETIRING), new Substitute(5, 3, TEMPORARY));
    }

    @Test
    void leavesTheHandoverOfAnIncompleteLeaderToItAndWithdrawsItAfterTheBackfill() {
        startCluster(3);
        changeIsr(List.of(1, 2, 3), List.of(1));
        runForMs(5_000);
        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().handoverTarget()).isEqualTo(2);

        changeIsr(List.of(1, 2, 3), List.of());
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void retiringLeaderHandsOver() {
        startCluster(4);
        cluster.crashBroker(3);
        changeIsr(List.of(1, 2, 4), List.of(1, 2));
        assertThat(getPartition().handoverTarget()).isEqualTo(4);
        assertThat(sendProposal(Action.COMPLETE_HANDOVER, getPartition().isr(), null))
                .isEqualTo(ControllerError.NONE);
        assertThat(getPartition().leader()).isEqualTo(4);
        changeIsr(List.of(1, 2, 4), List.of());
        cluster.restartBroker(3);
        cluster.waitUntil(() -> getPartition().canEnterSlot(3), RETURN_DELAY_MS);
    }

    @Test
    void neverPutsTwoSlotsInOneRack() {
        startCluster(4, brokerId -> "rack-" + brokerId % 3);
        cluster.crashBroker(3);
        assertThat(getSubstitutes()).isEmpty();
        cluster.crashBroker(1);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 1, TEMPORARY));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void keepsTheRackOfALostMoveTarget(int brokerCount) {
        startCluster(brokerCount, brokerId -> brokerId == 7 ? "rack-0" : "rack-" + brokerId % 3);
        List<PartitionId> partitionIds = Stream.of("a", "b", "c", "d")
                .map(name -> cluster.createPartition(name, 1, 2, 3))
                .toList();
        for (PartitionId id : partitionIds) {
            cluster.send(new AlterReassignmentsRequest(
                    List.of(new AlterReassignmentsRequest.Reassignment(id, List.of(1, 2, 6))), true));
            cluster.send(cluster.createProposal(id, Action.CHANGE_ISR, List.of(1, 2, 3, 6), List.of(6)));
        }
        cluster.crashBroker(6);
        runForMs(GRACE_PERIOD_MS + 1_000);

        for (PartitionId id : partitionIds) {
            PartitionInfo partition = cluster.getPartition(id);
            assertThat(partition.replicas()).doesNotContain(4, 5);
            assertThat(partition.replicas().contains(7)).isEqualTo(brokerCount == 7);
        }
    }

    @Test
    void degradedDisksBeyondTheLimitGetNoneAndLeaveRoomForACrash() {
        startCluster(8);
        cluster.createPartition("other", 5, 6, 7);
        for (int brokerId : List.of(5, 6, 3)) {
            cluster.getBroker(brokerId).directory.health = DirectoryHealth.DEGRADED;
            runForMs(300);
        }
        assertThat(getSubstitutes()).isEmpty();
        cluster.crashBroker(2);
        assertThat(getSubstitutes()).extracting(Substitute::originalId).containsExactly(2);
    }

    @Test
    void coversFromFourRackNeighborsAndHealsOverTheWholeRack() {
        startCluster(30, brokerId -> "rack-" + brokerId % 3);
        var topic = new CreateTopicsRequest.Topic("wide", 900, 3, List.of(), Map.of());
        cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false));
        cluster.crashBroker(15);
        assertThat(countSubstitutes(TEMPORARY))
                .containsOnlyKeys(9, 12, 18, 21)
                .allSatisfy((_, count) -> assertThat(count).isBetween(22L, 23L));

        runForMs(GRACE_PERIOD_MS + 500);
        assertThat(countSubstitutes(TEMPORARY)).isEmpty();
        assertThat(countSubstitutes(PERMANENT))
                .containsOnlyKeys(3, 6, 9, 12, 18, 21, 24, 27, 30)
                .allSatisfy((_, count) -> assertThat(count).isBetween(8L, 12L));
    }

    @Test
    void healingEndsIfTheOriginalReturnsWithItsData() {
        startCluster(4);
        substituteThirdBroker();
        runForMs(GRACE_PERIOD_MS + 500);
        assertThat(getPartition().shouldBackfill(4)).isTrue();
        cluster.restartBroker(3);
        runForMs(RETURN_DELAY_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, RETIRING));
    }

    @Test
    void drainLeavesAReplicaToItsPermanentSubstitute() {
        startCluster(5);
        substituteThirdBroker();
        assertThat(ReassignmentPlanner.planDrain(cluster.getImage(), 6, 3, Set.of()))
                .hasSize(1);
        runForMs(GRACE_PERIOD_MS + 500);
        assertThat(ReassignmentPlanner.planDrain(cluster.getImage(), 6, 3, Set.of()))
                .isEmpty();
    }

    @Test
    void healingContinuesIfTheOriginalReturnsEmpty() {
        startCluster(4);
        substituteThirdBroker();
        runForMs(GRACE_PERIOD_MS + 500);
        cluster.restartBroker(3, cluster.createDirectory());
        runForMs(2 * GRACE_PERIOD_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT));
        assertThat(getPartition().shouldBackfill(3)).isFalse();
    }

    @Test
    void healsAReplicaThatLooksHealthyAndDoesNotRejoin() {
        startCluster(4);
        substituteThirdBroker();
        cluster.restartBroker(3);
        runForMs(GRACE_PERIOD_MS + RETURN_DELAY_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT));
    }

    @Test
    void permanentSubstituteSurvivesItsRestartAndAControllerFailover() {
        startCluster(5);
        substituteThirdBroker();
        runForMs(GRACE_PERIOD_MS + 500);
        cluster.electController(TestCluster.SECOND_CONTROLLER);
        runForMs(1_000);
        cluster.crashBroker(4);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT), new Substitute(5, 3, TEMPORARY));
        changeIsr(List.of(1, 2, 5), List.of(5));

        cluster.restartBroker(4);
        cluster.waitUntil(() -> getPartition().canEnterSlot(4), RETURN_DELAY_MS);
    }

    /** Broker 3 sends heartbeats and reports a healthy directory, but its replica never catches up. */
    @Test
    void replicaThatNeverCatchesUpGetsASubstitute() {
        startCluster(4);
        changeIsr(List.of(1, 2), List.of());

        runForMs(2 * GRACE_PERIOD_MS);

        assertThat(getPartition().replicas()).contains(4);
    }

    @Test
    void substituteOfALaggingReplicaStaysUntilThatReplicaRejoins() {
        startCluster(4);
        changeIsr(List.of(1, 2), List.of());
        cluster.waitUntil(() -> !getSubstitutes().isEmpty(), 2 * GRACE_PERIOD_MS);
        int partitionEpoch = getPartition().partitionEpoch();

        runForMs(2 * GRACE_PERIOD_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT));
        assertThat(getPartition().partitionEpoch()).isEqualTo(partitionEpoch);

        changeIsr(List.of(1, 2, 3), List.of());
        runForMs(1_000);
        assertThat(getSubstitutes()).isEmpty();
    }

    @Test
    void lagsShorterThanTheGracePeriodGetNoSubstitute() {
        startCluster(4);
        for (int index = 0; index < 3; index++) {
            changeIsr(List.of(1, 2), List.of());
            runForMs(GRACE_PERIOD_MS);
            assertThat(getSubstitutes()).isEmpty();
            changeIsr(List.of(1, 2, 3), List.of());
            runForMs(GRACE_PERIOD_MS / 5);
        }
    }

    private Map<Integer, Long> countSubstitutes(Substitute.Role role) {
        return cluster.getImage().topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .flatMap(partition -> partition.substitutes().stream())
                .filter(substitute -> substitute.role() == role)
                .collect(groupingBy(Substitute::brokerId, counting()));
    }
}
