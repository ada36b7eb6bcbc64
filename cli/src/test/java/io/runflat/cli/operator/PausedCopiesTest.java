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
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs drains and rebalances against brokers with limited space. A partial copy occupies it until its reassignment
 * completes.
 */
class PausedCopiesTest {
    private static final int WIDTH = 8;

    private static final class TestPartition {
        private final int sizeMib;
        private final Map<Integer, Integer> copiedMibByBroker = new LinkedHashMap<>();
        private List<Integer> originalReplicas;
        private List<Integer> targetReplicas = List.of();
        private List<Integer> unadmittedReplicas = List.of();
        private List<Substitute> substitutes = List.of();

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
                copiedMibByBroker.clear();
                targetReplicas.forEach(id -> copiedMibByBroker.put(id, sizeMib));
                originalReplicas = targetReplicas;
                targetReplicas = List.of();
            }
        }

        PartitionInfo createInfo() {
            List<Integer> replicas = List.copyOf(copiedMibByBroker.keySet());
            List<Integer> admittedReplicas = replicas.stream()
                    .filter(id -> !unadmittedReplicas.contains(id))
                    .toList();
            return new PartitionInfo(
                    replicas,
                    replicas.stream().map(DirectoryId::new).toList(),
                    targetReplicas,
                    admittedReplicas,
                    replicas.getFirst(),
                    0,
                    0,
                    1,
                    1,
                    PartitionInfo.NO_BROKER,
                    false,
                    -1,
                    replicas.stream()
                            .filter(id -> !originalReplicas.contains(id) && substitutes.isEmpty())
                            .toList(),
                    substitutes,
                    admittedReplicas.stream().filter(this::isIncomplete).toList(),
                    List.of(),
                    DeletedPrefixes.EMPTY,
                    /* commitRule= */ null);
        }
    }

    private final TreeMap<Integer, BrokerInfo> brokers = new TreeMap<>();
    private final TreeMap<Integer, Map<String, String>> overrides = new TreeMap<>();
    private final Map<Integer, Integer> capacityMibByBroker = new TreeMap<>();
    private final List<TestPartition> partitions = new ArrayList<>();
    private Consumer<String> progressListener = _ -> {};
    private Runnable stateListener = () -> {};
    private Duration timeout = Duration.ofSeconds(30);
    private List<BrokerStatus.Directory> emptyDirectories = List.of();
    private int mibPerPoll = Integer.MAX_VALUE;
    private int maxMovesPerBroker = 4;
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

    @Test
    void redirectionLeavesTheSpaceThatRunningCopiesNeed() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 1_000);
        addBroker(3, null, 0);
        addBroker(4, null, 90);
        addPartitions(4, 38, List.of(1, 2));
        mibPerPoll = 1;
        stateListener = () -> {
            if (listAssignments().stream().filter(List.of(1, 4)::equals).count() == 2) {
                capacityMibByBroker.put(3, 90);
            }
        };

        drainBroker(2);

        assertThat(listAssignments())
                .containsExactlyInAnyOrder(List.of(1, 3), List.of(1, 3), List.of(1, 4), List.of(1, 4));
    }

    @Test
    void newPlanDoesNotAssignARedirectedCopyAgain() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 0);
        addBroker(3, null, 1_000);
        addPartitions(3, 80, List.of(1));
        registerBroker(3, null, DirectoryHealth.DEGRADED);
        progressListener = _ -> {
            if (reassignmentCount >= 2) {
                registerBroker(3, null, DirectoryHealth.HEALTHY);
            }
        };

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments()).containsExactlyInAnyOrder(List.of(1), List.of(1), List.of(3));
    }

    @Test
    void rebalanceCancelsAMoveThatHasFilledItsDestination() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 40);
        addPartitions(2, 80, List.of(1));
        stateListener =
                () -> registerBroker(2, null, hasSpareSpace(2) ? DirectoryHealth.HEALTHY : DirectoryHealth.FULL);

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments()).containsOnly(List.of(1));
    }

    @Test
    void rebalanceCompletesIfTheFormerDestinationStaysFull() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 0);
        addPartitions(2, 80, List.of(1));
        stateListener =
                () -> registerBroker(2, null, reassignmentCount == 0 ? DirectoryHealth.HEALTHY : DirectoryHealth.FULL);

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments()).containsOnly(List.of(1));
    }

    @Test
    void rebalanceCancelsAMoveWhoseReplicaNeverJoinedTheIsr() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 0);
        registerBroker(2, null, DirectoryHealth.FULL);
        addPartitions(4, 80, List.of(1));
        for (TestPartition partition : partitions.subList(0, 2)) {
            partition.targetReplicas = List.of(2);
            partition.copiedMibByBroker.put(2, 0);
        }
        partitions.getFirst().unadmittedReplicas = List.of(2);

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments()).containsOnly(List.of(1));
    }

    /** The only broker of rack c is full from the first redirection until the command has planned again. */
    @Test
    void rebalanceKeepsItsRackRepairsAfterARedirection() throws InterruptedException {
        addBroker(1, "a", 10_000);
        addBroker(2, "a", 10_000);
        addBroker(3, "b", 10_000);
        addBroker(4, "c", 0);
        addPartitions(1, 80, List.of(1));
        partitions.getFirst().targetReplicas = List.of(4);
        partitions.getFirst().copiedMibByBroker.put(4, 0);
        addPartitions(10, 80, List.of(1, 2, 3));
        // With these, the balance keeps the running move, which delays the rack repairs.
        addPartitions(6, 0, List.of(1));
        addPartitions(6, 0, List.of(2));
        maxMovesPerBroker = 1;
        progressListener = line -> {
            if (line.startsWith("Redirecting")) {
                registerBroker(4, "c", DirectoryHealth.FULL);
            } else if (line.contains("moves wait for destination broker 4")) {
                addBroker(4, "c", 10_000);
            }
        };

        executePlan(state -> ReassignmentPlanner.planRebalance(state.image(), WIDTH, brokers.keySet()));

        assertThat(listAssignments().subList(1, 11)).allMatch(replicas -> replicas.containsAll(List.of(3, 4)));
    }

    @Test
    void drainRedirectsAPausedPermanentSubstitute() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 1_000);
        addBroker(3, null, 0);
        addBroker(4, null, 1_000);
        addPartitions(1, 80, List.of(1, 2));
        partitions.getFirst().copiedMibByBroker.put(3, 0);
        partitions.getFirst().substitutes = List.of(new Substitute(3, 2, Substitute.Role.PERMANENT));

        drainBroker(2);

        assertThat(listAssignments()).containsOnly(List.of(1, 4));
    }

    @Test
    @ExpectedToFail(value = "concurrent-copies-exhaust-every-destination", withExceptions = AssertionError.class)
    void drainCompletesIfOnlyAnotherAssignmentFits() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 100);
        addBroker(3, null, 100);
        addBroker(4, null, 50);
        // Brokers 2 and 4 are overcommitted, although 90 + 10, 80 + 20 and 40 would fit.
        int[][] sizesAndDestinations = {{90, 2}, {20, 2}, {80, 4}, {10, 3}, {40, 3}};
        for (int[] move : sizesAndDestinations) {
            addPartitions(1, move[0], List.of(1));
            partitions.getLast().targetReplicas = List.of(move[1]);
            partitions.getLast().copiedMibByBroker.put(move[1], 0);
        }
        timeout = Duration.ofSeconds(10);

        drainBroker(1);
    }

    @Test
    @ExpectedToFail(value = "paused-copy-ignores-second-directory", withExceptions = AssertionError.class)
    void drainUsesTheSecondDirectoryOfItsOnlyDestination() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 40);
        addPartitions(1, 80, List.of(1));
        emptyDirectories = List.of(new BrokerStatus.Directory(new DirectoryId(100), "/large", true));
        // A broker selects the large directory only when it creates the replica again.
        stateListener = () -> {
            if (reassignmentCount > 0
                    && !partitions.getFirst().copiedMibByBroker.containsKey(2)) {
                capacityMibByBroker.put(2, 1_000);
            }
        };
        timeout = Duration.ofSeconds(5);

        drainBroker(1);
    }

    @Test
    @ExpectedToFail(value = "copy-is-redirected-only-once", withExceptions = AssertionError.class)
    void drainRedirectsACopyThatPausesOnTheSameBrokerAgain() throws InterruptedException {
        addBroker(1, null, 1_000);
        addBroker(2, null, 10);
        addBroker(3, null, 10);
        addPartitions(1, 80, List.of(1));
        // The second destination fails until the move has returned to the first, and then has ample space.
        stateListener = () -> {
            registerBroker(3, null, reassignmentCount == 2 ? DirectoryHealth.FAILED : DirectoryHealth.HEALTHY);
            capacityMibByBroker.put(3, reassignmentCount > 2 ? 1_000 : 10);
        };
        timeout = Duration.ofSeconds(7);

        drainBroker(1);
    }

    private void drainBroker(int brokerId) throws InterruptedException {
        overrides.put(brokerId, Map.of(BrokerSetting.CORDONED_LOG_DIRS.getName(), "*"));
        executePlan(
                state -> ReassignmentPlanner.planDrain(state.image(), WIDTH, brokerId, brokers.keySet()),
                partition -> partition.info().replicas().contains(brokerId));
    }

    private void executePlan(Function<ClusterState, List<Move>> planner) throws InterruptedException {
        executePlan(planner, NamedPartition::isReassigning);
    }

    private void executePlan(Function<ClusterState, List<Move>> planner, Predicate<NamedPartition> isUnfinished)
            throws InterruptedException {
        MoveExecutor executor = new MoveExecutor(
                this::readState,
                this::startReassignments,
                new PausedCopies(this::readStatuses),
                planner.apply(readState()),
                planner,
                maxMovesPerBroker,
                isUnfinished,
                progressListener);
        assertThat(executor.executeMoves(timeout.toNanos())).isTrue();
    }

    private Outcome.Response startReassignments(AlterReassignmentsRequest request) {
        for (var reassignment : request.reassignments()) {
            TestPartition partition = partitions.get(reassignment.partitionId().index());
            partition.targetReplicas = List.copyOf(Objects.requireNonNull(reassignment.targetReplicas()));
            partition.targetReplicas.forEach(id -> partition.copiedMibByBroker.putIfAbsent(id, 0));
            partition.substitutes = List.of();
            reassignmentCount++;
        }
        return new Outcome.Response(
                request.reassignments().stream().map(_ -> Outcome.SUCCESS).toList());
    }

    /** Advances all copies at the same rate, by {@code mibPerPoll} or until each is complete or paused. */
    private void runBackfills() {
        boolean hasProgress = true;
        for (int copiedMib = 0; hasProgress && copiedMib < mibPerPoll; copiedMib++) {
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
        stateListener.run();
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
                        ControllerError.NONE, -1, -1, -1, -1, Map.of(), List.of(), WIDTH, null, null, null, null));
    }

    private Map<Integer, BrokerStatus> readStatuses(Collection<BrokerInfo> queriedBrokers) {
        return queriedBrokers.stream().map(BrokerInfo::id).collect(Collectors.toMap(id -> id, this::createStatus));
    }

    private BrokerStatus createStatus(int brokerId) {
        var directory = new BrokerStatus.Directory(new DirectoryId(brokerId), "/data", hasSpareSpace(brokerId));
        List<BrokerStatus.Directory> directories = new ArrayList<>(emptyDirectories);
        directories.add(directory);
        return new BrokerStatus(directories, new BackfillProgress(List.of(), 0));
    }

    /** Backfill pauses once the broker stores {@code capacityMib}. */
    private void addBroker(int id, @Nullable String rack, int capacityMib) {
        registerBroker(id, rack, DirectoryHealth.HEALTHY);
        capacityMibByBroker.put(id, capacityMib);
    }

    private void registerBroker(int id, @Nullable String rack, DirectoryHealth health) {
        var directory = new BrokerInfo.Directory(new DirectoryId(id), health, 0, null);
        brokers.put(
                id,
                new BrokerInfo(id, 1, rack, Map.of(), new Endpoint("broker", id), 1, List.of(directory), false, false));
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
