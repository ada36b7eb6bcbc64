package io.runflat.metadata;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.MetadataRecord.DirectoryTarget;
import io.runflat.metadata.MetadataRecord.PinnedPartitions;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The partitions that an operator has placed, and the replicas that are due in a certain directory. Immutable. */
public record Placements(
        PSortedMap<TopicId, PinnedPartitions> pins, PSortedMap<PartitionId, List<DirectoryTarget>> directoryTargets) {
    public static final Placements EMPTY = new Placements(TreePMap.empty(), TreePMap.empty());

    /** Returns a copy. */
    public BitSet getPinnedIndexes(TopicId topicId) {
        PinnedPartitions pinned = pins.get(topicId);
        return pinned == null
                ? new BitSet()
                : BitSet.valueOf(
                        pinned.bitmap().stream().mapToLong(Long::longValue).toArray());
    }

    public List<DirectoryTarget> getDirectoryTargets(PartitionId partitionId) {
        return directoryTargets.getOrDefault(partitionId, List.of());
    }

    public @Nullable DirectoryTarget findDirectoryTarget(PartitionId partitionId, int brokerId) {
        for (DirectoryTarget target : getDirectoryTargets(partitionId)) {
            if (target.brokerId() == brokerId) {
                return target;
            }
        }
        return null;
    }

    /** Returns the replica count before the current reassignment, including a replica that a relocation has removed. */
    public int getReplicationFactor(PartitionId partitionId, PartitionInfo partition) {
        int factor = partition.getOriginalReplicas().size();
        for (DirectoryTarget target : getDirectoryTargets(partitionId)) {
            factor = Math.max(factor, target.replicationFactor());
        }
        return factor;
    }

    public Stream<DirectoryTarget> streamDirectoryTargets() {
        return directoryTargets.values().stream().flatMap(List::stream);
    }

    Placements withPins(PinnedPartitions pinned) {
        return new Placements(
                pinned.bitmap().isEmpty() ? pins.minus(pinned.topicId()) : pins.plus(pinned.topicId(), pinned),
                directoryTargets);
    }

    /** A null {@code target} removes that of {@code brokerId}. */
    Placements withDirectoryTarget(PartitionId partitionId, int brokerId, @Nullable DirectoryTarget target) {
        List<DirectoryTarget> targets = Stream.concat(
                        getDirectoryTargets(partitionId).stream().filter(other -> other.brokerId() != brokerId),
                        Stream.ofNullable(target))
                .toList();
        return new Placements(
                pins,
                targets.isEmpty() ? directoryTargets.minus(partitionId) : directoryTargets.plus(partitionId, targets));
    }

    Placements withoutTopic(TopicId topicId) {
        return new Placements(
                pins.minus(topicId),
                directoryTargets.minusAll(directoryTargets
                        .subMap(new PartitionId(topicId, 0), new PartitionId(topicId, Integer.MAX_VALUE))
                        .keySet()));
    }
}
