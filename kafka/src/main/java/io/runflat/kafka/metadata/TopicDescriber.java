package io.runflat.kafka.metadata;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Describes topics to the clients of one listener.
 *
 * @param failedDirectoryIds has an entry for each live broker with that listener
 */
record TopicDescriber(Map<Integer, List<DirectoryId>> failedDirectoryIds) {
    static TopicDescriber create(ClusterImage image, List<BrokerAddress> addresses) {
        Map<Integer, List<DirectoryId>> failedDirectoryIds = new HashMap<>();
        for (BrokerAddress address : addresses) {
            failedDirectoryIds.put(
                    address.id(),
                    Objects.requireNonNull(image.brokers().get(address.id())).directories().stream()
                            .filter(directory -> directory.health() == DirectoryHealth.FAILED)
                            .map(BrokerInfo.Directory::id)
                            .toList());
        }
        return new TopicDescriber(failedDirectoryIds);
    }

    MetadataResponseTopic describeTopic(TopicInfo topic) {
        return ResponseElements.createMetadataResponseTopic()
                .setName(topic.name())
                .setTopicId(TopicReference.convertToUuid(topic.id()))
                .setIsInternal(topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME))
                .setPartitions(describePartitions(topic));
    }

    private List<MetadataResponsePartition> describePartitions(TopicInfo topic) {
        List<MetadataResponsePartition> partitions =
                new ArrayList<>(topic.partitions().size());
        for (PartitionInfo partition : topic.partitions()) {
            partitions.add(describePartition(partition).setPartitionIndex(partitions.size()));
        }
        return partitions;
    }

    /**
     * Hides substitutes and incomplete ISR members, so that a restart tool waits until the assigned replicas hold the
     * whole log. The leader may thus be in neither list; it is in the ISR if that would otherwise be empty.
     */
    private MetadataResponsePartition describePartition(PartitionInfo info) {
        boolean hasLeader = failedDirectoryIds.containsKey(info.leader());
        MetadataResponsePartition partition = new MetadataResponsePartition()
                .setErrorCode((hasLeader ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE).code())
                .setLeaderId(hasLeader ? info.leader() : PartitionInfo.NO_BROKER)
                .setLeaderEpoch(info.leaderEpoch())
                .setReplicaNodes(info.getAssignedReplicas())
                .setIsrNodes(info.getCompleteAssignedIsr());
        List<Integer> offline = partition.offlineReplicas();
        for (int i = 0; i < partition.replicaNodes().size(); i++) {
            if (isOffline(info.replicas().get(i), info.directories().get(i))) {
                offline.add(info.replicas().get(i));
            }
        }
        if (!offline.isEmpty()) {
            partition.setIsrNodes(partition.isrNodes().stream()
                    .filter(id -> !offline.contains(id))
                    .toList());
        }
        if (hasLeader && partition.isrNodes().isEmpty()) {
            partition.setIsrNodes(List.of(info.leader()));
        }
        return partition;
    }

    /** A replica whose recorded directory is gone is being rebuilt in another one, so it is not offline. */
    private boolean isOffline(int brokerId, DirectoryId directoryId) {
        List<DirectoryId> failedIds = failedDirectoryIds.get(brokerId);
        return failedIds == null || failedIds.contains(directoryId);
    }
}
