package io.runflat.placement;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Chooses the brokers and directories of the new partitions of one request.
 *
 * <p>The criteria, in order: available brokers, distinct racks, replicas that are all peers in the {@link BrokerRing},
 * balance within the topic together with an even spread of each leader's partitions over its peers, and balance in the
 * cluster.
 */
public final class ReplicaPlacer {
    /** Keeps small imbalances of many topics from adding up, without putting a whole topic on a new broker. */
    private static final int MAX_CORRECTION = 3;

    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    private static final class Node {
        private final BrokerInfo broker;
        private final int ringIndex;
        private final boolean available;

        /** By ring index: how many of this broker's preferred leaderships have that follower, and have it first. */
        private final int[] followerCounts;

        private final int[] successorCounts;
        private final Map<Integer, Integer> topicFollowerCounts = new HashMap<>();
        private int leaderCount;
        private int replicaCount;
        private int topicLeaderCount;

        /** The topics whose partition 0 this broker leads by preference. */
        private int firstPartitionCount;

        /** The replicas of the current topic, plus a bounded correction for the broker's share of other topics. */
        private int topicLoad;

        Node(BrokerInfo broker, int ringIndex, int ringSize) {
            this.broker = broker;
            this.ringIndex = ringIndex;
            this.available = isAvailable(broker) || canFollowWhileSlow(broker);
            this.followerCounts = new int[ringSize];
            this.successorCounts = new int[ringSize];
        }
    }

    private static final Comparator<Node> LEADER_ORDER = Comparator.<Node, Boolean>comparing(node -> !node.available)
            .thenComparingInt(node -> node.topicLeaderCount)
            .thenComparingInt(node -> node.leaderCount)
            .thenComparingInt(node -> node.replicaCount)
            .thenComparingInt(node -> node.ringIndex);

    private final int width;
    private final BrokerRing ring;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Integer, Node> nodesById = new HashMap<>();
    private final Map<DirectoryId, Integer> directoryReplicaCounts = new HashMap<>();
    private final Map<Integer, BitSet[]> peersByReplicationFactor = new HashMap<>();

    public ReplicaPlacer(MetadataState state, int width) {
        this.width = width;
        this.ring = new BrokerRing(getUncordonedBrokers(state));
        for (BrokerInfo broker : ring.getBrokers()) {
            Node node = new Node(broker, nodes.size(), ring.getBrokers().size());
            nodes.add(node);
            nodesById.put(broker.id(), node);
        }
        directoryReplicaCounts.putAll(state.getPartitionIndex().getDirectoryReplicaCounts());
        state.getPartitionIndex().getAssignmentCounts().forEach(this::countPartitions);
    }

    public static List<BrokerInfo> getUncordonedBrokers(MetadataState state) {
        return state.getBrokers().stream()
                .filter(broker -> !state.getBrokerOverrides().isCordoned(broker.id()))
                .toList();
    }

    public static boolean isAvailable(BrokerInfo broker) {
        return broker.directories().stream().anyMatch(directory -> broker.isHealthy(directory.id()));
    }

    /** An assignment outlasts a demotion, which concerns only leaderships, so a slow broker gets its share. */
    private static boolean canFollowWhileSlow(BrokerInfo broker) {
        return broker.isSlow()
                && !broker.fenced()
                && !broker.shuttingDown()
                && broker.directories().stream().anyMatch(directory -> directory.health() == DirectoryHealth.HEALTHY);
    }

    private void countPartitions(PartitionIndex.Assignment assignment, int count) {
        List<Node> replicas = getUncordonedNodes(assignment.replicas());
        for (int index = 0; index < replicas.size(); index++) {
            Node leader = replicas.getFirst();
            Node node = replicas.get(index);
            node.replicaCount += count;
            leader.leaderCount += index == 0 ? count : 0;
            leader.firstPartitionCount += index == 0 && assignment.isFirstPartition() ? count : 0;
            leader.followerCounts[node.ringIndex] += index > 0 ? count : 0;
            leader.successorCounts[node.ringIndex] += index == 1 ? count : 0;
        }
    }

    private List<Node> getUncordonedNodes(List<Integer> brokerIds) {
        return brokerIds.stream()
                .filter(nodesById::containsKey)
                .map(this::getNode)
                .toList();
    }

    /** Returns the replicas of {@code count} partitions for a topic that already has {@code existing}. */
    public List<List<Integer>> placeReplicas(List<PartitionInfo> existing, int count, int replicationFactor) {
        long meanReplicaCount = Math.round(
                nodes.stream().mapToInt(node -> node.replicaCount).average().orElse(0));
        for (Node node : nodes) {
            node.topicLeaderCount = 0;
            node.topicLoad = Math.clamp(node.replicaCount - meanReplicaCount, -MAX_CORRECTION, MAX_CORRECTION);
            node.topicFollowerCounts.clear();
        }
        for (PartitionInfo partition : existing) {
            List<Node> replicas = getUncordonedNodes(partition.getAssignedReplicas());
            replicas.stream().findFirst().ifPresent(leader -> leader.topicLeaderCount++);
            replicas.forEach(node -> node.topicLoad++);
        }
        // All leaders come first, so that the choice of followers can compensate for them.
        List<Node> leaders = selectLeaders(count);
        if (existing.isEmpty() && count > 0) {
            leaders = orderAroundRing(leaders);
        }
        BitSet[] peers =
                peersByReplicationFactor.computeIfAbsent(replicationFactor, factor -> ring.computePeers(width, factor));
        return leaders.stream()
                .map(leader -> addFollowers(leader, replicationFactor, peers))
                .toList();
    }

    private List<Node> selectLeaders(int count) {
        PriorityQueue<Node> queue = new PriorityQueue<>(LEADER_ORDER);
        queue.addAll(nodes);
        List<Node> leaders = new ArrayList<>(count);
        while (leaders.size() < count) {
            Node leader = queue.remove();
            leader.leaderCount++;
            leader.topicLeaderCount++;
            countReplica(leader);
            leaders.add(leader);
            queue.add(leader);
        }
        return leaders;
    }

    /**
     * Topics with the same keys are busiest at the same partition indexes. So a new topic goes around the ring from its
     * own starting point, and successive starting points are far apart, as multiples of the golden ratio are.
     */
    private List<Node> orderAroundRing(List<Node> leaders) {
        Node first = Collections.min(
                leaders,
                Comparator.<Node>comparingInt(node -> node.firstPartitionCount)
                        .thenComparingDouble(node -> node.ringIndex * GOLDEN_RATIO % 1));
        first.firstPartitionCount++;
        record Slot(int round, int distance, Node leader) {}
        int[] rounds = new int[nodes.size()];
        List<Slot> slots = new ArrayList<>();
        for (Node leader : leaders) {
            int distance = Math.floorMod(leader.ringIndex - first.ringIndex, nodes.size());
            slots.add(new Slot(rounds[leader.ringIndex]++, distance, leader));
        }
        slots.sort(Comparator.comparingInt(Slot::round).thenComparingInt(Slot::distance));
        return slots.stream().map(Slot::leader).toList();
    }

    private List<Integer> addFollowers(Node leader, int replicationFactor, BitSet[] peers) {
        List<Node> chosen = new ArrayList<>(List.of(leader));
        while (chosen.size() < replicationFactor) {
            Node follower = selectFollower(chosen, peers);
            countReplica(follower);
            leader.followerCounts[follower.ringIndex]++;
            leader.topicFollowerCounts.merge(follower.ringIndex, 1, Integer::sum);
            chosen.add(follower);
        }
        if (replicationFactor > 1) {
            // The second replica takes over when the leader fails.
            chosen.subList(1, replicationFactor)
                    .sort(Comparator.comparingInt(node -> leader.successorCounts[node.ringIndex]));
            leader.successorCounts[chosen.get(1).ringIndex]++;
        }
        return chosen.stream().map(node -> node.broker.id()).toList();
    }

    private Node selectFollower(List<Node> chosen, BitSet[] peers) {
        Node leader = chosen.getFirst();
        List<Node> candidates = peers[leader.ringIndex].stream()
                .mapToObj(nodes::get)
                .filter(node -> computePenalty(node, chosen, peers) == 0)
                .toList();
        if (candidates.isEmpty()) {
            int lowestPenalty = nodes.stream()
                    .mapToInt(node -> computePenalty(node, chosen, peers))
                    .min()
                    .orElseThrow();
            candidates = nodes.stream()
                    .filter(node -> computePenalty(node, chosen, peers) == lowestPenalty)
                    .toList();
        }
        return Collections.min(
                candidates,
                Comparator.<Node>comparingInt(
                                node -> node.topicLoad + leader.topicFollowerCounts.getOrDefault(node.ringIndex, 0))
                        .thenComparingInt(node -> node.replicaCount)
                        .thenComparingInt(node -> leader.followerCounts[node.ringIndex]));
    }

    /** One byte for each constraint, the most important highest. */
    private int computePenalty(Node node, List<Node> chosen, BitSet[] peers) {
        int penalty = node.available ? 0 : 1 << 16;
        for (Node other : chosen) {
            if (other.ringIndex == node.ringIndex) {
                return Integer.MAX_VALUE;
            }
            penalty += ring.haveSameRack(other.ringIndex, node.ringIndex) ? 1 << 8 : 0;
            penalty += peers[other.ringIndex].get(node.ringIndex) ? 0 : 1;
        }
        return penalty;
    }

    private static void countReplica(Node node) {
        node.replicaCount++;
        node.topicLoad++;
    }

    /** Returns the healthiest directory of the broker, and among those the one with the fewest replicas. */
    public DirectoryId assignDirectory(int brokerId) {
        DirectoryId directoryId = Collections.min(
                        getNode(brokerId).broker.directories(),
                        Comparator.comparing(BrokerInfo.Directory::health)
                                .thenComparingInt(directory -> directoryReplicaCounts.getOrDefault(directory.id(), 0)))
                .id();
        directoryReplicaCounts.merge(directoryId, 1, Integer::sum);
        return directoryId;
    }

    private Node getNode(int brokerId) {
        return Objects.requireNonNull(nodesById.get(brokerId), "Broker is not registered or is cordoned");
    }
}
