package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds and counts the partitions of a {@link MetadataState}, which keeps it current.
 *
 * <p>Each partition has a dense ordinal, so a set of partitions takes one bit per partition of the cluster.
 */
public final class PartitionIndex {
    public enum Condition {
        UNDER_REPLICATED(
                partition -> partition.isr().size() < partition.replicas().size()),
        HAS_SUBSTITUTES(partition -> !partition.substitutes().isEmpty()),
        REASSIGNING(partition -> !partition.targetReplicas().isEmpty()),
        HAS_HANDOVER(partition -> partition.handoverTarget() != PartitionInfo.NO_BROKER);

        private static final List<Condition> ALL = List.of(values());

        @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
        private final Predicate<PartitionInfo> predicate;

        Condition(Predicate<PartitionInfo> predicate) {
            this.predicate = predicate;
        }
    }

    /** The assigned replicas of a partition, in order, and whether it is the first of its topic. */
    public record Assignment(List<Integer> replicas, boolean isFirstPartition) {}

    /** A set of partitions that does not follow later changes. It is invalid once a topic is removed. */
    public final class Selection {
        private final BitSet ordinals = new BitSet();

        private Selection() {}

        public Selection addReplicasOf(Collection<Integer> brokerIds) {
            brokerIds.forEach(brokerId -> ordinals.or(getBrokerEntry(brokerId).hosted));
            return this;
        }

        /** Adds the partitions that prefer {@code brokerId} as their leader, and have it in the ISR as a follower. */
        public Selection addPreferredFollowersOf(int brokerId) {
            ordinals.or(getBrokerEntry(brokerId).preferredFollowers);
            return this;
        }

        public Selection addMatches(Condition condition) {
            ordinals.or(getMatches(condition));
            return this;
        }

        public int getCount() {
            return ordinals.cardinality();
        }

        public Stream<PartitionId> streamIds() {
            return ordinals.stream()
                    .mapToObj(ordinal -> new PartitionId(getTopic(ordinal).getId(), indexes[ordinal]));
        }

        /** {@code visitor} gets the current state of each partition, and may replace it. */
        public void forEach(BiConsumer<PartitionId, PartitionInfo> visitor) {
            for (int ordinal = ordinals.nextSetBit(0); ordinal >= 0; ordinal = ordinals.nextSetBit(ordinal + 1)) {
                TopicState topic = getTopic(ordinal);
                int index = indexes[ordinal];
                visitor.accept(
                        new PartitionId(topic.getId(), index),
                        topic.getPartitions().get(index));
            }
        }
    }

    private static final class BrokerEntry {
        private final BitSet hosted = new BitSet();
        private final BitSet preferredFollowers = new BitSet();
        private int replicaCount;
    }

    /** By ordinal, like {@link #indexes}. */
    private final List<@Nullable TopicState> topics = new ArrayList<>();

    private int[] indexes = {};
    private final BitSet freeOrdinals = new BitSet();
    private final Map<TopicState, int[]> ordinalsByTopic = new LinkedHashMap<>();
    private final Map<Integer, BrokerEntry> brokerEntries = new HashMap<>();
    private final Map<Condition, BitSet> matches = new EnumMap<>(Condition.class);
    private final Map<Assignment, Integer> assignmentCounts = new HashMap<>();
    private final Map<DirectoryId, Integer> directoryReplicaCounts = new HashMap<>();

    /** Only a placement needs the counts, which would delay a new active controller's first fencing. */
    private boolean hasCounts;

    PartitionIndex(Collection<TopicState> existingTopics) {
        for (TopicState topic : existingTopics) {
            int[] ordinals = new int[topic.getPartitions().size()];
            ordinalsByTopic.put(topic, ordinals);
            for (int index = 0; index < ordinals.length; index++) {
                ordinals[index] = topics.size();
                topics.add(topic);
                indexes = putElement(indexes, ordinals[index], index);
                PartitionInfo partition = topic.getPartitions().get(index);
                updateConditions(ordinals[index], partition, /* isAdded= */ true);
                updatePlacement(ordinals[index], partition, /* isAdded= */ true);
            }
        }
    }

    /** Returns an empty selection. */
    public Selection createSelection() {
        return new Selection();
    }

    /** Includes substitutes. */
    public int getReplicaCount(int brokerId) {
        return getBrokerEntry(brokerId).replicaCount;
    }

    /** Returns a view of the partition count of each distinct assignment. */
    public Map<Assignment, Integer> getAssignmentCounts() {
        startCounting();
        return Collections.unmodifiableMap(assignmentCounts);
    }

    /** Returns a view of the replica count of each recorded directory. */
    public Map<DirectoryId, Integer> getDirectoryReplicaCounts() {
        startCounting();
        return Collections.unmodifiableMap(directoryReplicaCounts);
    }

    private void startCounting() {
        if (!hasCounts) {
            hasCounts = true;
            for (TopicState topic : ordinalsByTopic.keySet()) {
                for (int index = 0; index < topic.getPartitions().size(); index++) {
                    updateCounts(index, topic.getPartitions().get(index), 1);
                }
            }
        }
    }

    /** A null {@code previous} adds the partition with the next index. */
    void replacePartition(TopicState topic, int index, @Nullable PartitionInfo previous, PartitionInfo current) {
        int ordinal = previous == null ? assignOrdinal(topic, index) : getOrdinals(topic)[index];
        boolean hasMoved = previous == null
                || !previous.replicas().equals(current.replicas())
                || !previous.directories().equals(current.directories())
                || previous.substitutes().size() != current.substitutes().size();
        if (previous != null) {
            updateConditions(ordinal, previous, /* isAdded= */ false);
            if (hasMoved) {
                updatePlacement(ordinal, previous, /* isAdded= */ false);
            }
        }
        updateConditions(ordinal, current, /* isAdded= */ true);
        if (hasMoved) {
            updatePlacement(ordinal, current, /* isAdded= */ true);
        }
    }

    void removeTopic(TopicState topic) {
        for (int index = 0; index < topic.getPartitions().size(); index++) {
            int ordinal = getOrdinals(topic)[index];
            updateConditions(ordinal, topic.getPartitions().get(index), /* isAdded= */ false);
            updatePlacement(ordinal, topic.getPartitions().get(index), /* isAdded= */ false);
            topics.set(ordinal, null);
            freeOrdinals.set(ordinal);
        }
        ordinalsByTopic.remove(topic);
    }

    private int assignOrdinal(TopicState topic, int index) {
        int ordinal = freeOrdinals.previousSetBit(freeOrdinals.length());
        if (ordinal < 0) {
            ordinal = topics.size();
            topics.add(topic);
        } else {
            freeOrdinals.clear(ordinal);
            topics.set(ordinal, topic);
        }
        indexes = putElement(indexes, ordinal, index);
        ordinalsByTopic.put(topic, putElement(ordinalsByTopic.getOrDefault(topic, new int[1]), index, ordinal));
        return ordinal;
    }

    private static int[] putElement(int[] elements, int index, int value) {
        int[] result = index < elements.length ? elements : Arrays.copyOf(elements, index + index / 2 + 1);
        result[index] = value;
        return result;
    }

    private void updateConditions(int ordinal, PartitionInfo partition, boolean isAdded) {
        for (Condition condition : Condition.ALL) {
            if (condition.predicate.test(partition)) {
                getMatches(condition).set(ordinal, isAdded);
            }
        }
        Integer preferredId = partition.replicas().getFirst();
        if (preferredId != partition.leader()
                && !partition.recovering()
                && partition.isr().contains(preferredId)) {
            getBrokerEntry(preferredId).preferredFollowers.set(ordinal, isAdded);
        }
    }

    private void updatePlacement(int ordinal, PartitionInfo partition, boolean isAdded) {
        int change = isAdded ? 1 : -1;
        for (int brokerId : partition.replicas()) {
            BrokerEntry entry = getBrokerEntry(brokerId);
            entry.hosted.set(ordinal, isAdded);
            entry.replicaCount += change;
        }
        if (hasCounts) {
            updateCounts(indexes[ordinal], partition, change);
        }
    }

    private void updateCounts(int index, PartitionInfo partition, int change) {
        partition.directories().forEach(directoryId -> addToCount(directoryReplicaCounts, directoryId, change));
        addToCount(assignmentCounts, new Assignment(partition.getAssignedReplicas(), index == 0), change);
    }

    private static <K> void addToCount(Map<K, Integer> counts, K key, int change) {
        counts.merge(key, change, (count, added) -> count + added == 0 ? null : count + added);
    }

    private BrokerEntry getBrokerEntry(int brokerId) {
        return brokerEntries.computeIfAbsent(brokerId, _ -> new BrokerEntry());
    }

    private BitSet getMatches(Condition condition) {
        return matches.computeIfAbsent(condition, _ -> new BitSet());
    }

    private int[] getOrdinals(TopicState topic) {
        return Objects.requireNonNull(ordinalsByTopic.get(topic));
    }

    private TopicState getTopic(int ordinal) {
        return Objects.requireNonNull(topics.get(ordinal), "The selected partition was removed");
    }
}
