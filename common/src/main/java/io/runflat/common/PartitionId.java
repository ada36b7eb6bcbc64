package io.runflat.common;

import org.jspecify.annotations.Nullable;

public record PartitionId(TopicId topicId, int index) implements Comparable<PartitionId> {
    /**
     * Returns the shard that owns this partition on a broker with {@code shardCount} shards. Peers compute it for each
     * other, so it is part of the replication protocol. The multiplicative hash decorrelates it from round-robin
     * placement.
     */
    public int getShardIndex(int shardCount) {
        long fraction = ((topicId.low() + index) * 0x9E3779B97F4A7C15L) >>> 32;
        return (int) ((fraction * shardCount) >>> 32);
    }

    @Override
    public int compareTo(PartitionId other) {
        int order = topicId.compareTo(other.topicId);
        return order != 0 ? order : Integer.compare(index, other.index);
    }

    // The generated equals and hashCode are method handles, which are slow until the optimizing compiler inlines them.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionId id && index == id.index && topicId.equals(id.topicId);
    }

    @Override
    public int hashCode() {
        return 31 * topicId.hashCode() + index;
    }

    @Override
    public String toString() {
        return topicId + "-" + index;
    }
}
