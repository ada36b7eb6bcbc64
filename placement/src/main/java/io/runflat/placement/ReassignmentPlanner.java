package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the reassignments that drain a broker or balance the replica counts. A plan treats a reassignment in
 * progress as complete unless its destination is unwritable, so planning again resumes interrupted work. Cordoned
 * brokers receive no replicas. Unavailable ones do only if they are among the {@code expectedBrokerIds}, which were
 * writable when the work began, so that a restart or a stall costs neither the rack spread nor the balance.
 */
public final class ReassignmentPlanner {
    /** A count within this fraction of the mean is balanced. journal/rebalancing.md has the effect on movement. */
    private static final double TOLERANCE = 0.05;

    /** A rack conflict outweighs any number of replicas that are not peers. */
    private static final int RACK_PENALTY = 1 << 8;

    public record Move(PartitionId partitionId, String topic, List<Integer> replicas, List<Integer> targetReplicas) {
        public List<Integer> getAddedReplicas() {
            return targetReplicas.stream()
                    .filter(brokerId -> !replicas.contains(brokerId))
                    .toList();
        }
    }

    private static final class Node {
        private final int brokerId;
        private final boolean available;
        private final ArrayDeque<Move> partitions = new ArrayDeque<>();
        private int leaderCount;

        Node(int brokerId, boolean available) {
            this.brokerId = brokerId;
            this.available = available;
        }

        int getReplicaCount() {
            return partitions.size();
        }
    }

    private record Pair(int sourceId, int destinationId) {}

    private final ClusterImage image;
    private final int width;
    private final Set<Integer> expectedBrokerIds;
    private final BrokerRing ring;
    private final Map<Integer, @Nullable String> racks = new HashMap<>();
    private final Map<Integer, Integer> ringIndexes = new HashMap<>();
    private final Map<Integer, BitSet[]> peersByReplicationFactor = new HashMap<>();

    /** The brokers that may receive replicas. */
    private final Map<Integer, Node> nodes = new TreeMap<>();

    /** The brokers that the balance counts: {@code nodes}, and the full ones, which are only sources. */
    private final Map<Integer, Node> sourceNodes = new TreeMap<>();

    /** One element for every partition. Planning changes {@code targetReplicas} in place. */
    private final List<Move> partitions = new ArrayList<>();

    private ReassignmentPlanner(
            ClusterImage image, int width, Set<Integer> expectedBrokerIds, IntPredicate isExcluded) {
        this.image = image;
        this.width = width;
        this.expectedBrokerIds = expectedBrokerIds;
        image.brokers().forEach((brokerId, broker) -> racks.put(brokerId, broker.rack()));
        this.ring = new BrokerRing(image.brokers().values().stream()
                .filter(broker ->
                        !isExcluded.test(broker.id()) && !image.overrides().isCordoned(broker.id()))
                .toList());
        for (BrokerInfo broker : ring.getBrokers()) {
            ringIndexes.put(broker.id(), ringIndexes.size());
            boolean isAvailable = ReplicaPlacer.isAvailable(broker);
            if (isAvailable || expectedBrokerIds.contains(broker.id())) {
                nodes.put(broker.id(), new Node(broker.id(), isAvailable));
            } else if (evaluateBroker(broker) == ReplicaCondition.FULL) {
                sourceNodes.put(broker.id(), new Node(broker.id(), false));
            }
        }
        sourceNodes.putAll(nodes);
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                List<Integer> replicas = getFinalReplicas(topic.partitions().get(index));
                partitions.add(new Move(
                        new PartitionId(topic.id(), index), topic.name(), replicas, new ArrayList<>(replicas)));
            }
        }
        // Every topic then contributes to the moves in proportion to its partition count, and each broker gives up
        // different partitions.
        Random random = new Random(image.formationId());
        Collections.shuffle(partitions, random);
        Map<Integer, List<Move>> partitionsByBroker = new TreeMap<>();
        for (Move partition : partitions) {
            partition.replicas().stream()
                    .filter(sourceNodes::containsKey)
                    .forEach(brokerId -> partitionsByBroker
                            .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                            .add(partition));
        }
        partitionsByBroker.forEach((brokerId, brokerPartitions) -> {
            Collections.shuffle(brokerPartitions, random);
            getNode(brokerId).partitions.addAll(brokerPartitions);
        });
    }

    /** Returns how many of {@code replicas} are in the rack of another one that precedes them. */
    public static int countSharedRacks(ClusterImage image, List<Integer> replicas) {
        List<String> racks = listRacks(image, replicas.stream()).toList();
        return racks.size() - Set.copyOf(racks).size();
    }

    /** Returns whether two final replicas share a rack, although a broker that is not cordoned is in an unused one. */
    public static boolean hasAvoidableRackConflict(ClusterImage image, PartitionInfo partition) {
        List<Integer> replicas = getFinalReplicas(partition);
        return countSharedRacks(image, replicas) > 0
                && !listRacks(image, replicas.stream())
                        .toList()
                        .containsAll(listRacks(
                                        image,
                                        image.brokers().keySet().stream()
                                                .filter(id -> !image.overrides().isCordoned(id)))
                                .toList());
    }

    private static Stream<String> listRacks(ClusterImage image, Stream<Integer> brokerIds) {
        return brokerIds
                .flatMap(id -> Stream.ofNullable(image.brokers().get(id)))
                .flatMap(broker -> Stream.ofNullable(broker.rack()));
    }

    /**
     * Returns the brokers that can store new replicas and those of their started moves. That includes degraded and
     * demoted ones, which usually recover.
     */
    public static Set<Integer> findExpectedBrokerIds(ClusterImage image) {
        Set<Integer> brokerIds = image.brokers().values().stream()
                .filter(broker -> evaluateBroker(broker).isBetterThan(ReplicaCondition.FULL))
                .map(BrokerInfo::id)
                .collect(Collectors.toCollection(HashSet::new));
        for (TopicInfo topic : image.topics().values()) {
            for (PartitionInfo partition : topic.partitions()) {
                partition.addingReplicas().stream()
                        .filter(id -> getFinalReplicas(partition).contains(id) && isUnwritable(image, partition, id))
                        .forEach(brokerIds::remove);
            }
        }
        return brokerIds;
    }

    private static ReplicaCondition evaluateBroker(BrokerInfo broker) {
        return ReplicaCondition.evaluateCandidate(broker, DirectoryId.NONE);
    }

    /** Returns the condition of the replica that {@code brokerId} has or would get. */
    public static ReplicaCondition evaluateTarget(ClusterImage image, PartitionInfo partition, int brokerId) {
        BrokerInfo broker = image.brokers().get(brokerId);
        return broker == null
                ? ReplicaCondition.UNAVAILABLE
                : ReplicaCondition.evaluateCandidate(broker, partition.getDirectoryId(brokerId));
    }

    /** Returns whether {@code brokerId} is fenced, or its directory for {@code partition} is failed or full. */
    public static boolean isUnwritable(ClusterImage image, PartitionInfo partition, int brokerId) {
        ReplicaCondition condition = evaluateTarget(image, partition, brokerId);
        return condition == ReplicaCondition.UNAVAILABLE || condition == ReplicaCondition.FULL;
    }

    /** Returns the replicas that the partition has once any reassignment or permanent replacement is complete. */
    public static List<Integer> getFinalReplicas(PartitionInfo partition) {
        List<Integer> slots =
                partition.targetReplicas().isEmpty() ? partition.getAssignedReplicas() : partition.targetReplicas();
        return slots.stream().map(partition::getSlotOwner).toList();
    }

    /**
     * Replaces every replica of {@code brokerId}, and moves no other.
     *
     * @throws IllegalArgumentException with a message for the user if a replica has no destination
     */
    public static List<Move> planDrain(ClusterImage image, int width, int brokerId, Set<Integer> expectedBrokerIds) {
        ReassignmentPlanner planner = new ReassignmentPlanner(image, width, expectedBrokerIds, id -> id == brokerId);
        planner.replaceReplicas(id -> id == brokerId);
        planner.replaceUnwritableDestinations(
                (partition, _) -> partition.replicas().contains(brokerId));
        return planner.collectMoves();
    }

    /**
     * Drains the cordoned brokers, resolves rack conflicts, and balances the replicas and then the preferred leaders.
     *
     * @throws IllegalArgumentException with a message for the user if a replica has no destination
     */
    public static List<Move> planRebalance(ClusterImage image, int width, Set<Integer> expectedBrokerIds) {
        ReassignmentPlanner planner = new ReassignmentPlanner(image, width, expectedBrokerIds, _ -> false);
        planner.replaceReplicas(image.overrides()::isCordoned);
        // An expected broker keeps its moves, because the balance would assign it as many others.
        planner.replaceUnwritableDestinations((_, destinationId) -> !expectedBrokerIds.contains(destinationId));
        planner.partitions.forEach(planner::resolveRackConflicts);
        planner.balanceReplicas(true);
        planner.balanceReplicas(false);
        planner.balanceLeaders();
        return planner.collectMoves();
    }

    /**
     * Replaces {@code destinationId} in one started move by a healthy broker that satisfies {@code isCandidate}.
     * Prefers a replica that the move was to drop, whose data needs no further space. Empty if each candidate would add
     * a rack conflict.
     */
    public static Optional<Move> planRedirection(
            ClusterImage image, int width, PartitionId partitionId, int destinationId, IntPredicate isCandidate) {
        ReassignmentPlanner planner = new ReassignmentPlanner(image, width, Set.of(), _ -> false);
        planner.partitions.stream()
                .filter(partition -> partition.partitionId().equals(partitionId))
                .forEach(partition -> planner.redirectMove(partition, destinationId, isCandidate));
        return planner.collectMoves().stream().findFirst();
    }

    private void redirectMove(Move partition, int destinationId, IntPredicate isCandidate) {
        PartitionInfo info = getInfo(partition);
        int conflictCount = countRackConflicts(partition, destinationId, destinationId);
        nodes.values().stream()
                .filter(node -> isCandidate.test(node.brokerId)
                        && canReceiveReplica(partition, node)
                        && isAvailable(info, node)
                        && countRackConflicts(partition, destinationId, node.brokerId) <= conflictCount)
                .min(Comparator.comparing(
                                (Node node) -> !info.getRemovingReplicas().contains(node.brokerId))
                        .thenComparingInt(node -> computePenalty(partition, destinationId, node.brokerId))
                        .thenComparingInt(Node::getReplicaCount))
                .ifPresent(node -> moveReplica(partition, destinationId, node));
    }

    private List<Move> collectMoves() {
        return partitions.stream()
                .filter(move -> !move.replicas().equals(move.targetReplicas()))
                .toList();
    }

    private void replaceReplicas(IntPredicate isSource) {
        for (Move partition : partitions) {
            for (int sourceId : partition.replicas()) {
                if (isSource.test(sourceId)) {
                    moveReplica(partition, sourceId, selectDestination(partition, sourceId));
                }
            }
        }
    }

    /**
     * Redirects the moves in progress whose destination is unwritable, unless it is expected and that adds a rack
     * conflict.
     */
    private void replaceUnwritableDestinations(BiPredicate<PartitionInfo, Integer> isIncluded) {
        for (Move partition : partitions) {
            PartitionInfo info = getInfo(partition);
            for (int brokerId : info.addingReplicas()) {
                if (isIncluded.test(info, brokerId)
                        && isUnwritable(image, info, brokerId)
                        && partition.targetReplicas().contains(brokerId)
                        && hasDestination(partition)) {
                    Node destination = selectDestination(partition, brokerId);
                    if (isAvailable(info, destination)
                            && (!expectedBrokerIds.contains(brokerId)
                                    || countRackConflicts(partition, brokerId, destination.brokerId)
                                            <= countRackConflicts(partition, brokerId, brokerId))) {
                        removeFromSource(partition, brokerId);
                        moveReplica(partition, brokerId, destination);
                    }
                }
            }
        }
    }

    private void resolveRackConflicts(Move partition) {
        for (int sourceId : List.copyOf(partition.targetReplicas()).reversed()) {
            int conflictCount = computePenalty(partition, sourceId, sourceId) / RACK_PENALTY;
            if (conflictCount > 0 && hasDestination(partition)) {
                Node destination = selectDestination(partition, sourceId);
                if (computePenalty(partition, sourceId, destination.brokerId) / RACK_PENALTY < conflictCount) {
                    removeFromSource(partition, sourceId);
                    moveReplica(partition, sourceId, destination);
                }
            }
        }
    }

    private void removeFromSource(Move partition, int sourceId) {
        if (sourceNodes.containsKey(sourceId)) {
            getNode(sourceId).partitions.remove(partition);
        }
    }

    private boolean hasDestination(Move partition) {
        return nodes.values().stream().anyMatch(node -> canReceiveReplica(partition, node));
    }

    /** An existing replica stays in its directory, so a redirected move must not return to its former destination. */
    private boolean canReceiveReplica(Move partition, Node node) {
        return !partition.targetReplicas().contains(node.brokerId)
                && (expectedBrokerIds.contains(node.brokerId)
                        || !isUnwritable(image, getInfo(partition), node.brokerId));
    }

    private Node selectDestination(Move partition, int sourceId) {
        PartitionInfo info = getInfo(partition);
        return nodes.values().stream()
                .filter(node -> canReceiveReplica(partition, node))
                .min(Comparator.<Node>comparingInt(node -> countRackConflicts(partition, sourceId, node.brokerId))
                        .thenComparing(node -> !isAvailable(info, node))
                        .thenComparingInt(node -> computePenalty(partition, sourceId, node.brokerId))
                        .thenComparingInt(Node::getReplicaCount))
                .orElseThrow(() -> new IllegalArgumentException("The replica of " + partition.topic() + "-"
                        + partition.partitionId().index() + " on broker " + sourceId
                        + " has no destination: the partition needs "
                        + partition.replicas().size()
                        + " brokers, and only " + nodes.keySet()
                        + " are available, have free space and are not cordoned"));
    }

    /** A substitute or a former destination may have its replica in an unhealthy directory beside a healthy one. */
    private boolean isAvailable(PartitionInfo partition, Node node) {
        return partition.replicas().contains(node.brokerId)
                ? evaluateTarget(image, partition, node.brokerId) == ReplicaCondition.HEALTHY
                : node.available;
    }

    /** Each move lowers the sum of the squared counts, so the loop ends. */
    private void balanceReplicas(boolean keepsPeers) {
        double meanCount = computeMean(Node::getReplicaCount);
        Set<Pair> exhaustedPairs = new HashSet<>();
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = moveOneReplica(meanCount, keepsPeers, exhaustedPairs);
        }
    }

    private boolean moveOneReplica(double meanCount, boolean keepsPeers, Set<Pair> exhaustedPairs) {
        List<Node> ascending = sourceNodes.values().stream()
                .sorted(Comparator.comparingInt(Node::getReplicaCount))
                .toList();
        for (Node destination : ascending) {
            if (!nodes.containsKey(destination.brokerId)) {
                continue;
            }
            for (Node source : ascending.reversed()) {
                if (!isImbalanced(source.getReplicaCount(), destination.getReplicaCount(), meanCount)) {
                    break;
                }
                Pair pair = new Pair(source.brokerId, destination.brokerId);
                if (!exhaustedPairs.contains(pair) && moveAnyReplica(source, destination, keepsPeers)) {
                    return true;
                }
                exhaustedPairs.add(pair);
            }
        }
        return false;
    }

    /** Rotates the source's partitions, so that the next search continues after those that were rejected. */
    private boolean moveAnyReplica(Node source, Node destination, boolean keepsPeers) {
        for (int remaining = source.getReplicaCount(); remaining > 0; remaining--) {
            Move partition = source.partitions.remove();
            if (canReceiveReplica(partition, destination) && canReleaseSource(partition, source.brokerId)) {
                int current = computePenalty(partition, source.brokerId, source.brokerId);
                int changed = computePenalty(partition, source.brokerId, destination.brokerId);
                if (changed / RACK_PENALTY <= current / RACK_PENALTY && (!keepsPeers || changed % RACK_PENALTY == 0)) {
                    moveReplica(partition, source.brokerId, destination);
                    if (changed % RACK_PENALTY > 0) {
                        moveOtherReplicas(partition, destination);
                    }
                    return true;
                }
            }
            source.partitions.add(partition);
        }
        return false;
    }

    /** A writable source stays in the ISR, so its move does not complete, while fewer than k targets are writable. */
    private boolean canReleaseSource(Move partition, int sourceId) {
        long writableCount =
                partition.targetReplicas().stream().filter(nodes::containsKey).count();
        return !nodes.containsKey(sourceId)
                || writableCount == partition.targetReplicas().size()
                || writableCount >= getInfo(partition).minInsyncReplicas();
    }

    /** Follows a replica that has left its peers with the other replicas, as far as that also improves the balance. */
    private void moveOtherReplicas(Move partition, Node first) {
        List<Integer> movedIds = new ArrayList<>(List.of(first.brokerId));
        Move moved = new Move(partition.partitionId(), partition.topic(), partition.replicas(), movedIds);
        for (int sourceId : List.copyOf(partition.targetReplicas())) {
            Node source = sourceNodes.get(sourceId);
            if (source == null || movedIds.contains(sourceId) || !canReleaseSource(partition, sourceId)) {
                continue;
            }
            int conflictCount = computePenalty(partition, sourceId, sourceId) / RACK_PENALTY;
            nodes.values().stream()
                    .filter(node -> node.getReplicaCount() + 2 <= source.getReplicaCount()
                            && canReceiveReplica(partition, node)
                            && computePenalty(moved, sourceId, node.brokerId) == 0
                            && computePenalty(partition, sourceId, node.brokerId) / RACK_PENALTY <= conflictCount)
                    .min(Comparator.comparingInt(Node::getReplicaCount))
                    .ifPresent(destination -> {
                        source.partitions.remove(partition);
                        moveReplica(partition, sourceId, destination);
                        movedIds.add(destination.brokerId);
                    });
        }
    }

    private static void moveReplica(Move partition, int sourceId, Node destination) {
        Collections.replaceAll(partition.targetReplicas(), sourceId, destination.brokerId);
        destination.partitions.add(partition);
    }

    /** Only reorders replicas, which copies no data. */
    private void balanceLeaders() {
        List<List<Integer>> assignments = partitions.stream()
                .map(Move::targetReplicas)
                .filter(replicas -> sourceNodes.containsKey(replicas.getFirst()))
                .toList();
        assignments.forEach(replicas -> getNode(replicas.getFirst()).leaderCount++);
        double meanCount = computeMean(node -> node.leaderCount);
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            for (List<Integer> replicas : assignments) {
                Node leader = getNode(replicas.getFirst());
                Node successor = replicas.stream()
                        .filter(sourceNodes::containsKey)
                        .map(this::getNode)
                        .min(Comparator.comparingInt(node -> node.leaderCount))
                        .orElseThrow();
                if (isImbalanced(leader.leaderCount, successor.leaderCount, meanCount)) {
                    Collections.swap(replicas, 0, replicas.indexOf(successor.brokerId));
                    leader.leaderCount--;
                    successor.leaderCount++;
                    hasChanged = true;
                }
            }
        }
    }

    private static boolean isImbalanced(int sourceCount, int destinationCount, double meanCount) {
        return sourceCount - destinationCount >= 2
                && (sourceCount > meanCount * (1 + TOLERANCE) || destinationCount < meanCount * (1 - TOLERANCE));
    }

    private double computeMean(ToIntFunction<Node> getCount) {
        return sourceNodes.values().stream().mapToInt(getCount).average().orElse(0);
    }

    /** Rates {@code candidateId} as the replacement of {@code sourceId}, against the replicas that remain. */
    private int computePenalty(Move partition, int sourceId, int candidateId) {
        BitSet[] peers = peersByReplicationFactor.computeIfAbsent(
                partition.replicas().size(), factor -> ring.computePeers(width, factor));
        int candidateIndex = Objects.requireNonNull(ringIndexes.get(candidateId));
        int penalty = RACK_PENALTY * countRackConflicts(partition, sourceId, candidateId);
        for (int brokerId : partition.targetReplicas()) {
            Integer index = ringIndexes.get(brokerId);
            if (brokerId != sourceId) {
                penalty += index == null || peers[index].get(candidateIndex) ? 0 : 1;
            }
        }
        return penalty;
    }

    /** Includes the cordoned brokers, which the ring lacks, because their replicas still occupy their racks. */
    private int countRackConflicts(Move partition, int sourceId, int candidateId) {
        String rack = racks.get(candidateId);
        int conflictCount = 0;
        for (int brokerId : partition.targetReplicas()) {
            conflictCount += brokerId != sourceId && rack != null && rack.equals(racks.get(brokerId)) ? 1 : 0;
        }
        return conflictCount;
    }

    private PartitionInfo getInfo(Move partition) {
        return Objects.requireNonNull(image.findPartition(partition.partitionId()));
    }

    private Node getNode(int brokerId) {
        return Objects.requireNonNull(sourceNodes.get(brokerId), "Broker is neither a source nor a destination");
    }
}
