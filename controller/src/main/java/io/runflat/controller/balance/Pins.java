package io.runflat.controller.balance;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicState;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Records which partitions an operator has placed. Below {@link ClusterVersion#BALANCING}, all count as pinned. */
public final class Pins {
    private Pins() {}

    /** Pins the partitions of {@code topic} from {@code startIndex} on. */
    public static void pinPartitions(MetadataWriter writer, TopicState topic, int startIndex) {
        updatePins(
                writer,
                topic.getId(),
                indexes -> indexes.set(startIndex, topic.getPartitions().size()));
    }

    static void pinPartitions(MetadataWriter writer, List<PartitionId> partitionIds) {
        partitionIds.stream()
                .collect(Collectors.groupingBy(PartitionId::topicId, TreeMap::new, Collectors.toList()))
                .forEach((topicId, ids) ->
                        updatePins(writer, topicId, indexes -> ids.forEach(id -> indexes.set(id.index()))));
    }

    /** Keeps the pins of running reassignments and of requested directories. */
    static void releasePins(MetadataWriter writer) {
        MetadataState state = writer.getState();
        for (TopicId topicId : state.getPlacements().pins().keySet()) {
            List<PartitionInfo> partitions = state.getTopic(topicId).getPartitions();
            updatePins(writer, topicId, indexes -> {
                for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
                    indexes.set(
                            index,
                            !partitions.get(index).targetReplicas().isEmpty()
                                    || state
                                            .getPlacements()
                                            .getDirectoryTargets(new PartitionId(topicId, index))
                                            .stream()
                                            .anyMatch(MetadataRecord.DirectoryTarget::requested));
                }
            });
        }
    }

    private static void updatePins(MetadataWriter writer, TopicId topicId, Consumer<BitSet> update) {
        MetadataState state = writer.getState();
        BitSet previous = state.getPlacements().getPinnedIndexes(topicId);
        BitSet indexes = (BitSet) previous.clone();
        update.accept(indexes);
        if (state.getClusterVersion() >= ClusterVersion.BALANCING && !indexes.equals(previous)) {
            writer.writeRecord(MetadataRecord.PinnedPartitions.create(topicId, indexes));
        }
    }
}
