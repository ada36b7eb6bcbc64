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
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BrokerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs drains and rebalances against brokers with limited space. A partial copy occupies it until its reassignment completes. */
class PausedCopiesTest {
    private static final int WIDTH = 8;

    private static final class TestPartition {
        private final int sizeMib;
        private final Map<Integer, Integer> copiedMibByBroker = new LinkedHashMap<>();
        private List<Integer> originalReplicas;
        private List<Integer> targetReplicas = List.of();

        TestPartition(int sizeMib, List<Integer> replicas) {
            this.sizeMib = sizeMib;
            this.originalReplicas = replicas;
            replicas.forEach(id -> copiedMibByBroker.put(id, sizeMib));
        }

        boolean isIncomplete(int brokerId) {
            return copiedMibByBroker.getOrDefault(brokerId, sizeMib) < sizeMib;
        }

        void tryCompletion() {
            if (!targetReplicas.isEmpty() && targetReplicas.stream().noneMatch(this::isIncomplete)) {
                copiedMibByBroker.keySet().retainAll(targetReplicas);
                originalReplicas = targetReplicas;
                targetReplicas = List.of();
            }
        }

        PartitionInfo createInfo() {
            List<Integer> replicas = List.copyOf(copiedMibByBroker.keySet());
            return new PartitionInfo(
                    replicas,
                    replicas.stream().map(DirectoryId::new).toList(),
                    targetReplicas,
                    replicas,
                    replicas.getFirst(),
                    0,
                    0,
                    1,
                    1,
                    PartitionInfo.NO_BROKER,
                    false,
                    -1,
                    replicas.stream()
                            .filter(id -> !originalReplicas.contains(id))
                            .toList(),
                    List.of(),
                    replicas.stream().filter(this::isIncomplete).toList(),
                    List.of());
        }
    }

    private final TreeMap<Integer, BrokerInfo> brokers = new TreeMap<>();
    private final TreeMap<Integer, Map<String, String>> overrides = new TreeMap<>();
    private final Map<Integer, Integer> capacityMibByBroker = new TreeMap<>();
    private final List<TestPartition> partitions = new ArrayList<>();
    private Consumer<String> progressListener = _ -> {};
    private int reassignmentCount;
    private long version;

    @Test
    void drainCompletesIfThePartitionsFitOnlyWithoutPartialCopies() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 1_000);
        addBroker(3, null, 120);
        addBroker(4, null, 280);
        addPartitions(4, 80, List.of(1, 2));

        drainBroker(2);

        assertThat(listAssignments())
                .containsExactlyInAnyOrder(List.of(1, 3), List.of(1, 4), List.of(1, 4), List.of(1, 4));
        assertThat(reassignmentCount).isEqualTo(5);
    }

    @Test
    void rebalanceCancelsOnlyTheMoveThatDoesNotFit() throws InterruptedException {
        addBroker(1, null, 320);
        addBroker(2, null, 120);
        addPartitions(4, 80, List.of(1));

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(1), List.of(1), List.of(2));
        assertThat(reassignmentCount).isEqualTo(3);
    }

    @Test
    void drainNamesTheNearlyFullBrokerInsteadOfAddingARackConflict() throws InterruptedException {
        addBroker(1, "a", 1_000);
        addBroker(2, "b", 1_000);
        addBroker(3, "b", 0);
        addBroker(4, "a", 1_000);
        addPartitions(1, 0, List.of(1, 2));
        addPartitions(1, 80, List.of(1, 2));
        progressListener = line -> {
            if (line.endsWith("events-1 waits for broker 3, whose directory is nearly full")) {
                capacityMibByBroker.put(3, 1_000);
            }
        };

        drainBroker(2);

        assertThat(listAssignments()).containsOnly(List.of(1, 3));
    }

    private void drainBroker(int brokerId) throws InterruptedException {
        overrides.put(brokerId, Map.of(BrokerSetting.CORDONED_LOG_DIRS.getName(), "*"));
        executePlan(state -> ReassignmentPlanner.planDrain(state.image(), WIDTH, brokerId, brokers.keySet()));
    }

    private void executePlan(Function<ClusterState, List<Move>> planner) throws InterruptedException {
        MoveExecutor executor = new MoveExecutor(
                this::readState,
                this::startReassignments,
                new PausedCopies(this::readStatuses),
                planner.apply(readState()),
                planner,
                4,
                NamedPartition::isReassigning,
                progressListener);
        assertThat(executor.executeMoves(Duration.ofSeconds(30).toNanos())).isTrue();
    }

    private Outcome.Response startReassignments(AlterReassignmentsRequest request) {
        for (var reassignment : request.reassignments()) {
            TestPartition partition = partitions.get(reassignment.partitionId().index());
            partition.targetReplicas = List.copyOf(Objects.requireNonNull(reassignment.targetReplicas()));
            partition.targetReplicas.forEach(id -> partition.copiedMibByBroker.putIfAbsent(id, 0));
            reassignmentCount++;
        }
        return new Outcome.Response(
                request.reassignments().stream().map(_ -> Outcome.SUCCESS).toList());
    }

    /** Advances all copies at the same rate, until each is complete or paused. */
    private void runBackfills() {
        boolean hasProgress = true;
        while (hasProgress) {
            hasProgress = false;
            partitions.forEach(TestPartition::tryCompletion);
            for (TestPartition partition : partitions) {
                for (int brokerId : brokers.keySet()) {
                    if (partition.isIncomplete(brokerId) && hasSpareSpace(brokerId)) {
                        partition.copiedMibByBroker.merge(brokerId, 1, Integer::sum);
                        hasProgress = true;
                    }
                }
            }
        }
    }

    private boolean hasSpareSpace(int brokerId) {
        int usedMib = partitions.stream()
                .mapToInt(partition -> partition.copiedMibByBroker.getOrDefault(brokerId, 0))
                .sum();
        return usedMib < capacityMibByBroker.getOrDefault(brokerId, 0);
    }

    private ClusterState readState() {
        runBackfills();
        var topic = new TopicInfo(
                new TopicId(1, 1),
                "events",
                TopicConfig.DEFAULT,
                partitions.stream().map(TestPartition::createInfo).toList());
        var image = new ClusterImage(
                1,
                ++version,
                brokers,
                new TreeMap<>(Map.of(topic.id(), topic)),
                new TreeMap<>(Map.of(topic.name(), topic)),
                SecurityImage.EMPTY,
                new BrokerOverrides(overrides));
        return new ClusterState(
                image,
                new DescribeQuorumRequest.Response(
                        ControllerError.NONE, -1, -1, -1, -1, Map.of(), List.of(), WIDTH, null, null, null));
    }

    private Map<Integer, BrokerStatus> readStatuses(Collection<BrokerInfo> queriedBrokers) {
        return queriedBrokers.stream().map(BrokerInfo::id).collect(Collectors.toMap(id -> id, this::createStatus));
    }

    private BrokerStatus createStatus(int brokerId) {
        var directory = new BrokerStatus.Directory(new DirectoryId(brokerId), "/data", hasSpareSpace(brokerId));
        return new BrokerStatus(List.of(directory), new BackfillProgress(List.of(), 0));
    }

    /** Backfill pauses once the broker stores {@code capacityMib}. */
    private void addBroker(int id, @Nullable String rack, int capacityMib) {
        var directory = new BrokerInfo.Directory(new DirectoryId(id), DirectoryHealth.HEALTHY, 0, null);
        brokers.put(
                id,
                new BrokerInfo(id, 1, rack, Map.of(), new Endpoint("broker", id), 1, List.of(directory), false, false));
        capacityMibByBroker.put(id, capacityMib);
    }

    private void addPartitions(int count, int sizeMib, List<Integer> replicas) {
        for (int index = 0; index < count; index++) {
            partitions.add(new TestPartition(sizeMib, replicas));
        }
    }

    private List<List<Integer>> listAssignments() {
        return partitions.stream().map(partition -> partition.originalReplicas).toList();
    }
}
