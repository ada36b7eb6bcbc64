package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current state of a topic. Only its {@link MetadataState} changes it. */
public final class TopicState {
    private final TopicId id;
    private final String name;
    private final @Nullable TopicCreation creation;
    private final List<PartitionInfo> partitions = new ArrayList<>();
    private final List<PartitionInfo> partitionsView = Collections.unmodifiableList(partitions);
    private TopicConfig config;
    private @Nullable TopicInfo cachedInfo;

    TopicState(TopicId id, String name, TopicConfig config, @Nullable TopicCreation creation) {
        this.id = id;
        this.name = name;
        this.creation = creation;
        this.config = config;
    }

    public TopicId getId() {
        return id;
    }

    public String getName() {
        return name;
    }

    public TopicConfig getConfig() {
        return config;
    }

    /** Returns a view that follows later changes. */
    public List<PartitionInfo> getPartitions() {
        return partitionsView;
    }

    /** Returns the record of this topic with {@code newConfig}. */
    public MetadataRecord.Topic createRecord(TopicConfig newConfig) {
        return new MetadataRecord.Topic(id, name, newConfig, creation);
    }

    void setConfig(TopicConfig config) {
        this.config = config;
        cachedInfo = null;
    }

    /** Returns the replaced partition, or null if {@code index} is the next one. */
    @Nullable
    PartitionInfo setPartition(int index, PartitionInfo partition) {
        cachedInfo = null;
        if (index == partitions.size()) {
            partitions.add(partition);
            return null;
        }
        return partitions.set(index, partition);
    }

    void addPartitions(List<PartitionInfo> added) {
        cachedInfo = null;
        partitions.addAll(added);
    }

    TopicInfo getInfo() {
        if (cachedInfo == null) {
            cachedInfo = new TopicInfo(id, name, config, List.copyOf(partitions), creation);
        }
        return cachedInfo;
    }
}
