package io.runflat.metadata;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.common.codec.WireTag;
import java.util.List;

/**
 * One change of the metadata. A record carries the whole new value, so applying it involves no decision, and a snapshot
 * is a list of records. A new kind of metadata is a new record with the next tag.
 */
public sealed interface MetadataRecord {
    /** The first record of a cluster. */
    @WireTag(1)
    record Formation(long formationId, String clusterId) implements MetadataRecord {}

    /**
     * Adds or replaces a broker.
     *
     * @param retiredDirectories directories of earlier registrations, newest first, kept for their witnesses
     */
    @WireTag(2)
    record Broker(BrokerInfo info, long incarnationId, List<BrokerInfo.Directory> retiredDirectories)
            implements MetadataRecord {}

    /** Adds a topic without partitions, or replaces its configuration. */
    @WireTag(3)
    record Topic(TopicId id, String name, TopicConfig config) implements MetadataRecord {}

    /** Replaces a partition, or adds the one with the next index. */
    @WireTag(4)
    record Partition(PartitionId id, PartitionInfo info) implements MetadataRecord {}

    @WireTag(5)
    record TopicRemoval(TopicId id) implements MetadataRecord {}

    /** The leader epoch of new partitions. It is above every leader epoch of every deleted topic. */
    @WireTag(6)
    record InitialLeaderEpoch(int leaderEpoch) implements MetadataRecord {}

    /** The lowest producer ID that was never allocated. */
    @WireTag(7)
    record NextProducerId(long producerId) implements MetadataRecord {}
}
