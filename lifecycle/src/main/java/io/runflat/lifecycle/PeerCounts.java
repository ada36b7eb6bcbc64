package io.runflat.lifecycle;

import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataDelta;
import io.runflat.metadata.PartitionInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Counts the partitions that one broker shares with each other one, from the changes between images. */
final class PeerCounts {
    private final Integer brokerId;
    private final Map<Integer, Integer> sharedCounts = new HashMap<>();
    private ClusterImage image = ClusterImage.EMPTY;
    private int ledAloneCount;

    PeerCounts(int brokerId) {
        this.brokerId = brokerId;
    }

    void applyImage(ClusterImage newImage) {
        MetadataDelta delta = MetadataDelta.compareImages(image, newImage);
        image = newImage;
        delta.removedTopics().forEach(topic -> topic.partitions().forEach(partition -> countPartition(partition, -1)));
        for (MetadataDelta.TopicChange change : delta.changedTopics()) {
            for (int index : change.partitionIndexes()) {
                countPartition(change.findPreviousPartition(index), -1);
                countPartition(change.topic().partitions().get(index), 1);
            }
        }
    }

    /** Returns a copy in ascending order. */
    Set<Integer> listPeerIds() {
        Set<Integer> peerIds = new TreeSet<>(sharedCounts.keySet());
        peerIds.remove(brokerId);
        return peerIds;
    }

    /** Returns whether the broker leads a partition that needs no peer. */
    boolean leadsAlone() {
        return ledAloneCount > 0;
    }

    private void countPartition(@Nullable PartitionInfo partition, int change) {
        if (partition == null || !partition.replicas().contains(brokerId)) {
            return;
        }
        for (Integer replicaId : partition.replicas()) {
            sharedCounts.merge(replicaId, change, (count, added) -> count + added == 0 ? null : count + added);
        }
        if (partition.leader() == brokerId && partition.isr().size() == 1 && partition.minInsyncReplicas() == 1) {
            ledAloneCount += change;
        }
    }
}
