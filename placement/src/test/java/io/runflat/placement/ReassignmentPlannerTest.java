package io.runflat.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReassignmentPlannerTest {
    private static final int WIDTH = 6;
    private static final int RACK_COUNT = 3;
    private static final TopicId TOPIC_ID = new TopicId(1, 1);

    private final MetadataState state = new MetadataState();

    @ParameterizedTest
    @CsvSource({"3, 6, 600", "6, 9, 60000", "60, 63, 6000", "60, 90, 6000"})
    void rebalanceFillsNewBrokersWithFewMoves(int oldCount, int newCount, int partitionCount) {
        createCluster(oldCount, partitionCount);
        IntStream.range(oldCount, newCount).forEach(this::addBroker);

        List<Move> moves = ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of());
        applyMoves(moves);

        double meanCount = 3.0 * partitionCount / newCount;
        long copyCount =
                moves.stream().mapToLong(move -> move.getAddedReplicas().size()).sum();
        assertThat(IntStream.range(0, newCount)
                        .mapToLong(this::countPeers)
                        .average()
                        .orElseThrow())
                .isBetween(4.0, WIDTH + 2.0);
        assertThat((double) copyCount).isLessThanOrEqualTo(2 * meanCount * (newCount - oldCount));
        for (int brokerId = 0; brokerId < newCount; brokerId++) {
            assertThat((double) countReplicas(brokerId)).isBetween(0.94 * meanCount, 1.06 * meanCount);
        }
        assertRacksAreDistinct();
        assertThat(ReassignmentPlanner.planRebalance(state.createImage(2), WIDTH, Set.of()))
                .isEmpty();
    }

    @Test
    void drainMovesOnlyTheReplicasOfThatBrokerAndKeepsThePeerCountsLow() {
        createCluster(60, 6_000);
        long replicaCount = countReplicas(7);

        List<Move> moves = ReassignmentPlanner.planDrain(state.createImage(1), WIDTH, 7, Set.of());
        applyMoves(moves);

        assertThat(moves)
                .hasSize((int) replicaCount)
                .allMatch(move -> move.getAddedReplicas().size() == 1);
        assertThat(countReplicas(7)).isZero();
        assertRacksAreDistinct();
        assertThat(IntStream.range(0, 60).mapToLong(this::countPeers)).allMatch(count -> count <= 2 * WIDTH);
    }

    @Test
    void drainAvoidsTheRackOfAReplicaOnAnotherCordonedBroker() {
        createCluster(6, 48);
        state.applyRecord(new MetadataRecord.BrokerConfig(1, Map.of("cordoned.log.dirs", "*")));

        applyMoves(ReassignmentPlanner.planDrain(state.createImage(1), WIDTH, 0, Set.of()));

        assertThat(countReplicas(0)).isZero();
        assertRacksAreDistinct();
    }

    @Test
    void drainIsRejectedWithoutADestination() {
        createCluster(3, 1);

        assertThatThrownBy(() -> ReassignmentPlanner.planDrain(state.createImage(1), WIDTH, 0, Set.of()))
                .hasMessageContaining("events-0 on broker 0 has no destination");
    }

    @Test
    void planSkipsAReassignmentInProgress() {
        createCluster(4, 0);
        putPartition(0, List.of(0, 1, 2, 3), List.of(3, 1, 2));

        assertThat(ReassignmentPlanner.planDrain(state.createImage(1), WIDTH, 0, Set.of()))
                .isEmpty();
    }

    @Test
    void rebalanceResolvesRackConflictsAndEmptiesCordonedBrokers() {
        createCluster(6, 0);
        putPartition(0, List.of(0, 3, 1), List.of());
        putPartition(1, List.of(3, 4, 5), List.of());
        state.applyRecord(new MetadataRecord.BrokerConfig(5, Map.of("cordoned.log.dirs", "*")));

        applyMoves(ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of()));

        assertRacksAreDistinct();
        assertThat(countReplicas(5)).isZero();
    }

    /** Only broker 3 shares the rack of broker 0. */
    @Test
    void startedMoveWaitsForAFencedDestinationOnlyIfItIsExpected() {
        createCluster(5, 0);
        putPartition(0, List.of(0, 1, 2, 3), List.of(3, 1, 2), List.of(3));
        addBroker(3, true);
        ClusterImage image = state.createImage(1);

        assertThat(ReassignmentPlanner.planDrain(image, WIDTH, 0, Set.of(3))).isEmpty();
        assertThat(ReassignmentPlanner.planDrain(image, WIDTH, 0, Set.of()))
                .extracting(Move::targetReplicas)
                .containsExactly(List.of(4, 1, 2));
    }

    @Test
    void drainKeepsTheRackOfADegradedDestination() {
        createCluster(6, 0);
        putPartition(0, List.of(0, 1, 2), List.of());
        addBroker(3, false, DirectoryHealth.DEGRADED);
        ClusterImage image = state.createImage(1);

        assertThat(ReassignmentPlanner.planDrain(image, WIDTH, 0, ReassignmentPlanner.findExpectedBrokerIds(image)))
                .extracting(Move::targetReplicas)
                .containsExactly(List.of(3, 1, 2));
    }

    @ParameterizedTest
    @CsvSource({"FAILED, 1", "FULL, 1", "DEGRADED, 0"})
    void drainRedirectsAStartedMoveOnlyIfItsDestinationIsUnwritable(DirectoryHealth health, int expectedMoveCount) {
        createCluster(7, 0);
        putPartition(0, List.of(0, 1, 2, 3), List.of(3, 1, 2), List.of(3));
        addBroker(3, false, health);

        assertThat(ReassignmentPlanner.planDrain(state.createImage(1), WIDTH, 0, Set.of(3)))
                .extracting(Move::targetReplicas)
                .isEqualTo(Collections.nCopies(expectedMoveCount, List.of(6, 1, 2)));
    }

    @Test
    void rebalanceMovesReplicasFromButNotToAFullBroker() {
        createCluster(3, 12);
        addBroker(0, false, DirectoryHealth.FULL);
        addBroker(3);
        addBroker(4, false, DirectoryHealth.FULL);

        applyMoves(ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of()));

        assertThat(IntStream.range(0, 5).mapToLong(this::countReplicas)).containsExactly(6L, 12L, 12L, 6L, 0L);
    }

    @Test
    void rebalanceKeepsTheOnlyWritableReplica() {
        createCluster(3, 12);
        addBroker(1, false, DirectoryHealth.FULL);
        addBroker(2, false, DirectoryHealth.FULL);
        addBroker(3);

        applyMoves(ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of()));

        assertThat(countReplicas(0)).isEqualTo(12);
    }

    /** All brokers are in one rack. */
    @ParameterizedTest
    @CsvSource({"3", "6", "9", "12"})
    void rebalanceCountsAMoveRedirectedFromAFullBrokerOnce(int moveCount) {
        createCluster(3, 0);
        state.applyRecord(new MetadataRecord.BrokerConfig(1, Map.of("cordoned.log.dirs", "*")));
        state.applyRecord(new MetadataRecord.BrokerConfig(2, Map.of("cordoned.log.dirs", "*")));
        List<Integer> brokerIds = List.of(0, 3, 6, 12, 15);
        brokerIds.forEach(this::addBroker);
        addBroker(9, false, DirectoryHealth.FULL);
        IntStream.range(0, moveCount)
                .forEach(index -> putPartition(index, List.of(0, 3, 6, 9), List.of(9, 3, 6), List.of(9)));
        IntStream.range(moveCount, 15).forEach(index -> putPartition(index, List.of(0, 3, 6), List.of()));

        applyMoves(ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of()));

        assertThat(brokerIds).map(this::countReplicas).containsOnly(9L);
    }

    @ParameterizedTest
    @CsvSource({"FAILED", "FULL"})
    void repeatedRebalanceRedirectsAMoveFromOneUnwritableDirectoryOfTwo(DirectoryHealth health) {
        createCluster(4, 0);
        startMoveToUnwritableDirectory(health);
        putPartition(1, List.of(0, 1, 2), List.of());
        ClusterImage image = state.createImage(1);
        assertThat(ReassignmentPlanner.planRebalance(image, WIDTH, Set.of(0, 1, 2, 3)))
                .allMatch(move -> move.getAddedReplicas().isEmpty());

        applyMoves(ReassignmentPlanner.planRebalance(image, WIDTH, ReassignmentPlanner.findExpectedBrokerIds(image)));

        assertThat(streamAssignments().map(Set::copyOf)).containsExactly(Set.of(0, 1, 2), Set.of(3, 1, 2));
    }

    /** Only broker 3 shares the rack of broker 0. */
    @ParameterizedTest
    @CsvSource({"FAILED", "FULL"})
    void repeatedDrainRedirectsAMoveFromOneUnwritableDirectoryOfTwo(DirectoryHealth health) {
        createCluster(5, 0);
        startMoveToUnwritableDirectory(health);
        ClusterImage image = state.createImage(1);

        // The cancellation lets the next plan use the other directory of broker 3.
        assertThat(ReassignmentPlanner.planDrain(image, WIDTH, 0, Set.of(3)))
                .extracting(Move::targetReplicas)
                .containsExactly(List.of(0, 1, 2));
        assertThat(ReassignmentPlanner.planDrain(image, WIDTH, 0, ReassignmentPlanner.findExpectedBrokerIds(image)))
                .extracting(Move::targetReplicas)
                .containsExactly(List.of(4, 1, 2));
    }

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void rebalanceRelocatesOnlyAtAClusterVersionThatRecordsTheReturn(int clusterVersion, boolean isRelocationExpected) {
        state.applyRecord(new MetadataRecord.ClusterVersionChange(clusterVersion));
        createCluster(3, 0);
        for (int index = 0; index < 12; index++) {
            List<Integer> replicas =
                    IntStream.range(index, index + 3).mapToObj(id -> id % 3).toList();
            putPartition(
                    index,
                    replicas,
                    List.of(),
                    List.of(),
                    replicas.stream().map(id -> new DirectoryId(id + 1L)).toList());
        }
        addBroker(
                0,
                false,
                Stream.of(1, 100)
                        .map(id -> new BrokerInfo.Directory(new DirectoryId(id), DirectoryHealth.HEALTHY, 0, null))
                        .toList());

        List<Move> moves = ReassignmentPlanner.planRebalance(state.createImage(1), WIDTH, Set.of());

        assertThat(moves.stream()
                        .anyMatch(move -> !move.targetReplicas()
                                .containsAll(move.directoryIds().keySet())))
                .isEqualTo(isRelocationExpected);
    }

    /** Moves partition 0 from broker 0 to broker 3, whose other directory is healthy. */
    private void startMoveToUnwritableDirectory(DirectoryHealth health) {
        var healthy = new BrokerInfo.Directory(new DirectoryId(4), DirectoryHealth.HEALTHY, 0, null);
        var unwritable = new BrokerInfo.Directory(new DirectoryId(100), health, 0, null);
        addBroker(3, false, List.of(healthy, unwritable));
        List<DirectoryId> directories =
                List.of(new DirectoryId(1), new DirectoryId(2), new DirectoryId(3), unwritable.id());
        putPartition(0, List.of(0, 1, 2, 3), List.of(3, 1, 2), List.of(3), directories);
    }

    private void createCluster(int brokerCount, int partitionCount) {
        IntStream.range(0, brokerCount).forEach(this::addBroker);
        state.applyRecord(new MetadataRecord.Topic(TOPIC_ID, "events", TopicConfig.DEFAULT, null));
        List<List<Integer>> assignments = new ReplicaPlacer(state, WIDTH).placeReplicas(List.of(), partitionCount, 3);
        IntStream.range(0, partitionCount).forEach(index -> putPartition(index, assignments.get(index), List.of()));
    }

    private void addBroker(int id) {
        addBroker(id, false);
    }

    private void addBroker(int id, boolean isFenced) {
        addBroker(id, isFenced, DirectoryHealth.HEALTHY);
    }

    private void addBroker(int id, boolean isFenced, DirectoryHealth health) {
        addBroker(id, isFenced, List.of(new BrokerInfo.Directory(new DirectoryId(id + 1L), health, 0, null)));
    }

    private void addBroker(int id, boolean isFenced, List<BrokerInfo.Directory> directories) {
        BrokerInfo broker = new BrokerInfo(
                id, 1, "rack-" + id % RACK_COUNT, Map.of(), new Endpoint("host", id), 1, directories, isFenced, false);
        state.applyRecord(new MetadataRecord.Broker(broker, id, List.of()));
    }

    private void putPartition(int index, List<Integer> replicas, List<Integer> targetReplicas) {
        putPartition(index, replicas, targetReplicas, List.of());
    }

    private void putPartition(
            int index, List<Integer> replicas, List<Integer> targetReplicas, List<Integer> addingReplicas) {
        putPartition(
                index,
                replicas,
                targetReplicas,
                addingReplicas,
                Collections.nCopies(replicas.size(), DirectoryId.NONE));
    }

    private void putPartition(
            int index,
            List<Integer> replicas,
            List<Integer> targetReplicas,
            List<Integer> addingReplicas,
            List<DirectoryId> directories) {
        state.applyRecord(new MetadataRecord.Partition(
                new PartitionId(TOPIC_ID, index),
                new PartitionInfo(
                        replicas,
                        directories,
                        targetReplicas,
                        replicas,
                        replicas.getFirst(),
                        0,
                        0,
                        2,
                        2,
                        -1,
                        false,
                        -1,
                        addingReplicas)));
    }

    private void applyMoves(List<Move> moves) {
        moves.forEach(move -> putPartition(move.partitionId().index(), move.targetReplicas(), List.of()));
    }

    private Stream<List<Integer>> streamAssignments() {
        return state.getTopic(TOPIC_ID).getPartitions().stream().map(PartitionInfo::replicas);
    }

    private long countReplicas(int brokerId) {
        return streamAssignments()
                .filter(replicas -> replicas.contains(brokerId))
                .count();
    }

    private long countPeers(int brokerId) {
        return streamAssignments()
                .filter(replicas -> replicas.contains(brokerId))
                .flatMap(List::stream)
                .filter(id -> id != brokerId)
                .distinct()
                .count();
    }

    private void assertRacksAreDistinct() {
        assertThat(streamAssignments())
                .allMatch(replicas ->
                        replicas.stream().map(id -> id % RACK_COUNT).distinct().count() == RACK_COUNT);
    }
}
