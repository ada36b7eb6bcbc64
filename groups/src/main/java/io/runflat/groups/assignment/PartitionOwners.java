package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.groups.model.PartitionSet;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;

/** An assignor's output: for each partition of a group, the index of a member. */
final class PartitionOwners {
    static final int NO_OWNER = -1;

    private final SortedMap<TopicId, GroupTopic> topics;
    private final int[][] ownersByTopic;
    private final int[] partitionCounts;

    PartitionOwners(SortedMap<TopicId, GroupTopic> topics, int memberCount) {
        this.topics = topics;
        this.ownersByTopic = new int[topics.size()][];
        this.partitionCounts = new int[memberCount];
        for (GroupTopic topic : topics.values()) {
            ownersByTopic[topic.number()] = new int[topic.partitionCount()];
            Arrays.fill(ownersByTopic[topic.number()], NO_OWNER);
        }
    }

    SortedMap<TopicId, GroupTopic> getTopics() {
        return topics;
    }

    int getOwner(GroupTopic topic, int index) {
        return ownersByTopic[topic.number()][index];
    }

    void setOwner(GroupTopic topic, int index, int memberIndex) {
        int previousOwner = getOwner(topic, index);
        if (previousOwner != NO_OWNER) {
            partitionCounts[previousOwner]--;
        }
        ownersByTopic[topic.number()][index] = memberIndex;
        partitionCounts[memberIndex]++;
    }

    /** Requires an owner for every partition. {@code callback} receives the partitions of each member. */
    void collectPartitions(Steps steps, Consumer<List<PartitionSet>> callback) {
        List<PartitionSet.Builder> builders = Arrays.stream(partitionCounts)
                .mapToObj(PartitionSet.Builder::new)
                .toList();
        steps.addSequence(
                () -> steps.addForEach(topics.values().iterator(), topic -> {
                    for (int index = 0; index < topic.partitionCount(); index++) {
                        builders.get(getOwner(topic, index)).addPartition(topic.id(), index);
                    }
                }),
                () -> callback.accept(
                        builders.stream().map(PartitionSet.Builder::buildSet).toList()));
    }
}
