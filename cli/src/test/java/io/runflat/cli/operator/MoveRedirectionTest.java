package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.TopicId;
import io.runflat.controller.placement.ReassignmentPlanner;
import io.runflat.controller.placement.ReassignmentPlanner.Move;
import io.runflat.controller.protocol.AlterReassignmentsRequest;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.DescribeQuorumRequest;
import io.runflat.controller.protocol.Outcome;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BrokerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the planner and the executor against metadata in which each requested reassignment completes at once. */
class MoveRedirectionTest {
    private static final int WIDTH = 8;

    private final TreeMap<Integer, BrokerInfo> brokers = new TreeMap<>();
    private final List<PartitionInfo> partitions = new ArrayList<>();
    private final Set<DirectoryId> nearlyFullIds = new HashSet<>();
    private final SpareSpaceMonitor spaceMonitor = new SpareSpaceMonitor(this::readStatuses);
    private final List<String> progressLines = new ArrayList<>();
    private Runnable progressAction = () -> {};

    @Test
    void drainRedirectsAMoveThatExhaustsTheSpareSpaceOfItsDestination() throws InterruptedException {
        List.of(1, 2, 3).forEach(id -> addBroker(id, createDirectory(id, DirectoryHealth.HEALTHY)));
        partitions.add(createPartition(List.of(1, 2), List.of(2)));
        progressAction = () -> nearlyFullIds.add(new DirectoryId(2));

        assertThat(drainFirstBroker()).isTrue();
        assertThat(partitions.getFirst().replicas()).containsExactly(3);
    }

    @Test
    void drainNamesItsOnlyDestinationIfThatHasNoSpareSpace() throws InterruptedException {
        List.of(1, 2).forEach(id -> addBroker(id, createDirectory(id, DirectoryHealth.HEALTHY)));
        partitions.add(createPartition(List.of(1, 2), List.of(2)));
        nearlyFullIds.add(new DirectoryId(2));
        progressAction = () -> partitions.set(0, createPartition(List.of(2), List.of()));

        assertThat(drainFirstBroker()).isTrue();
        assertThat(progressLines.getFirst()).endsWith("waits for broker 2, whose directory is full or nearly full");
    }

    @Test
    void rebalanceEndsBalancedAfterARedirectionFromOneFullDirectoryOfTwo() throws InterruptedException {
        addBroker(1, createDirectory(1, DirectoryHealth.HEALTHY));
        addBroker(2, createDirectory(2, DirectoryHealth.FULL), createDirectory(20, DirectoryHealth.HEALTHY));
        partitions.add(createPartition(List.of(1, 2), List.of(2)));
        partitions.add(createPartition(List.of(1, 2), List.of(2)));

        assertThat(executePlan((image, expectedIds) -> ReassignmentPlanner.planRebalance(image, WIDTH, expectedIds)))
                .isTrue();
        assertThat(partitions).map(PartitionInfo::replicas).containsExactlyInAnyOrder(List.of(1), List.of(2));
    }

    private boolean drainFirstBroker() throws InterruptedException {
        return executePlan((image, expectedIds) -> ReassignmentPlanner.planDrain(image, WIDTH, 1, expectedIds));
    }

    private boolean executePlan(BiFunction<ClusterImage, Set<Integer>, List<Move>> planMoves)
            throws InterruptedException {
        Set<Integer> expectedIds =
                ReassignmentPlanner.findExpectedBrokerIds(readState().image());
        Function<ClusterState, List<Move>> planner = state -> planMoves.apply(state.image(), expectedIds);
        MoveExecutor executor = new MoveExecutor(
                this::readState,
                this::completeReassignments,
                planner.apply(readState()),
                planner,
                4,
                NamedPartition::isReassigning,
                line -> {
                    progressLines.add(line);
                    progressAction.run();
                });
        return executor.executeMoves(Duration.ofSeconds(30).toNanos());
    }

    private Outcome.Response completeReassignments(AlterReassignmentsRequest request) {
        for (var reassignment : request.reassignments()) {
            partitions.set(
                    reassignment.partitionId().index(),
                    createPartition(List.copyOf(Objects.requireNonNull(reassignment.targetReplicas())), List.of()));
        }
        return new Outcome.Response(
                request.reassignments().stream().map(_ -> Outcome.SUCCESS).toList());
    }

    private ClusterState readState() {
        var topic = new TopicInfo(new TopicId(1, 1), "events", TopicConfig.DEFAULT, List.copyOf(partitions));
        var image = new ClusterImage(
                1, 1, brokers, new TreeMap<>(Map.of(topic.id(), topic)), new TreeMap<>(Map.of(topic.name(), topic)));
        return spaceMonitor.markFullDirectories(
                new ClusterState(image, new DescribeQuorumRequest().createErrorResponse(ControllerError.NONE)));
    }

    private Map<Integer, BrokerStatus> readStatuses(Collection<BrokerInfo> queriedBrokers) {
        return queriedBrokers.stream().collect(Collectors.toMap(BrokerInfo::id, this::createStatus));
    }

    private BrokerStatus createStatus(BrokerInfo broker) {
        return new BrokerStatus(
                broker.directories().stream()
                        .map(BrokerInfo.Directory::id)
                        .map(id -> new BrokerStatus.Directory(id, "/data", !nearlyFullIds.contains(id)))
                        .toList(),
                new BackfillProgress(List.of(), 0));
    }

    private void addBroker(int id, BrokerInfo.Directory... directories) {
        brokers.put(
                id,
                new BrokerInfo(
                        id, 1, null, Map.of(), new Endpoint("broker", id), 1, List.of(directories), false, false));
    }

    private static BrokerInfo.Directory createDirectory(int id, DirectoryHealth health) {
        return new BrokerInfo.Directory(new DirectoryId(id), health, 0, null);
    }

    /** Each replica is in the directory whose ID equals its broker's ID. */
    private static PartitionInfo createPartition(List<Integer> replicas, List<Integer> addingReplicas) {
        return new PartitionInfo(
                replicas,
                replicas.stream().map(DirectoryId::new).toList(),
                addingReplicas,
                replicas,
                replicas.getFirst(),
                0,
                0,
                1,
                1,
                PartitionInfo.NO_BROKER,
                false,
                -1,
                addingReplicas);
    }
}
