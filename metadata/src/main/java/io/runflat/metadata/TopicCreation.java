package io.runflat.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster when a topic was created. Since cluster version 3.
 *
 * @param leaderEpoch the first leader epoch of the topic's original partitions, which is above those of all deleted
 *     topics
 * @param hasPredecessor whether the topic's name was among the recorded names of deleted topics
 * @param nextProducerId the lowest producer ID that was not allocated yet. Null if none was, or below
 *     {@link ClusterVersion#PRODUCER_ID_BOUND}
 */
public record TopicCreation(
        int leaderEpoch, boolean hasPredecessor, @Nullable Long nextProducerId) {
    public TopicCreation(int leaderEpoch, boolean hasPredecessor) {
        this(leaderEpoch, hasPredecessor, null);
    }
}
