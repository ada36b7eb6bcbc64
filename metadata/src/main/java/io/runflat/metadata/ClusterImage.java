package io.runflat.metadata;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.security.SecurityImage;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's metadata at one version. Immutable.
 *
 * <p>Successive images share unchanged {@link TopicInfo} and {@link PartitionInfo} instances, which
 * {@link MetadataDelta} skips. A reader may miss intermediate images.
 *
 * @param version increases with every committed change
 * @param tombstones the deleted topics that a broker may still serve, by name
 * @param clusterVersion the {@link ClusterVersion} that every node supports
 */
public record ClusterImage(
        long formationId,
        long version,
        SortedMap<Integer, BrokerInfo> brokers,
        SortedMap<TopicId, TopicInfo> topics,
        SortedMap<String, TopicInfo> topicsByName,
        SecurityImage security,
        BrokerOverrides overrides,
        SortedMap<String, MetadataRecord.TopicTombstone> tombstones,
        int clusterVersion,
        RemoteStorageState remoteStorage,
        Placements placements,
        MetadataRecord.ProducerIdBounds producerIdBounds,
        @Nullable Changes changes) {
    /** The topics that may differ from those of the image with {@code previousVersion}; see {@link MetadataDelta}. */
    public record Changes(long previousVersion, List<TopicId> topicIds) {}

    public static final ClusterImage EMPTY = new ClusterImage(
            0,
            0,
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            SecurityImage.EMPTY,
            BrokerOverrides.EMPTY,
            Collections.emptySortedMap(),
            ClusterVersion.INITIAL);

    /** Creates an image without an object store, whose changes are unknown. */
    public ClusterImage(
            long formationId,
            long version,
            SortedMap<Integer, BrokerInfo> brokers,
            SortedMap<TopicId, TopicInfo> topics,
            SortedMap<String, TopicInfo> topicsByName,
            SecurityImage security,
            BrokerOverrides overrides,
            SortedMap<String, MetadataRecord.TopicTombstone> tombstones,
            int clusterVersion) {
        this(
                formationId,
                version,
                brokers,
                topics,
                topicsByName,
                security,
                overrides,
                tombstones,
                clusterVersion,
                RemoteStorageState.EMPTY,
                Placements.EMPTY,
                MetadataRecord.ProducerIdBounds.NONE,
                null);
    }

    /** Creates an image of the latest cluster version. */
    public ClusterImage(
            long formationId,
            long version,
            SortedMap<Integer, BrokerInfo> brokers,
            SortedMap<TopicId, TopicInfo> topics,
            SortedMap<String, TopicInfo> topicsByName,
            SecurityImage security,
            BrokerOverrides overrides) {
        this(
                formationId,
                version,
                brokers,
                topics,
                topicsByName,
                security,
                overrides,
                Collections.emptySortedMap(),
                ClusterVersion.LATEST);
    }

    /** Creates an image without ACLs, credentials, quotas and dynamic broker settings. */
    public ClusterImage(
            long formationId,
            long version,
            SortedMap<Integer, BrokerInfo> brokers,
            SortedMap<TopicId, TopicInfo> topics,
            SortedMap<String, TopicInfo> topicsByName) {
        this(formationId, version, brokers, topics, topicsByName, SecurityImage.EMPTY, BrokerOverrides.EMPTY);
    }

    /** Ignores {@link #changes}, which depend on the images that a node has created. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClusterImage image && listContent().equals(image.listContent());
    }

    @Override
    public int hashCode() {
        return listContent().hashCode();
    }

    private List<Object> listContent() {
        return List.of(
                formationId,
                version,
                brokers,
                topics,
                topicsByName,
                security,
                overrides,
                tombstones,
                clusterVersion,
                remoteStorage,
                placements,
                producerIdBounds);
    }

    public boolean hasLogSearch() {
        return topics.values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(PartitionInfo::isSearchingLogs);
    }

    public @Nullable PartitionInfo findPartition(PartitionId partitionId) {
        TopicInfo topic = topics.get(partitionId.topicId());
        int index = partitionId.index();
        return topic == null || index < 0 || index >= topic.partitions().size()
                ? null
                : topic.partitions().get(index);
    }
}
