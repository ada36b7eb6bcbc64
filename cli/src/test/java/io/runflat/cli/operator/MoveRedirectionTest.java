package io.runflat.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Runs the planner and the executor against metadata in which each requested reassignment completes at once. */
class MoveRedirectionTest {
    private static final int WIDTH = 8;

    private final TreeMap<Integer, BrokerInfo> brokers = new TreeMap<>();
    private final List<PartitionInfo> partitions = new ArrayList<>();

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

    private boolean executePlan(BiFunction<ClusterImage, Set<Integer>, List<Move>> planMoves)
            throws InterruptedException {
        Set<Integer> expectedIds =
                ReassignmentPlanner.findExpectedBrokerIds(readState().image());
        Function<ClusterState, List<Move>> planner = state -> planMoves.apply(state.image(), expectedIds);
        MoveExecutor executor = new MoveExecutor(
                this::readState,
                this::completeReassignments,
                new PausedCopies(_ -> Map.of()),
                planner.apply(readState()),
                planner,
                4,
                NamedPartition::isReassigning,
                _ -> {});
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
        return new ClusterState(image, new DescribeQuorumRequest().createErrorResponse(ControllerError.NONE));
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
