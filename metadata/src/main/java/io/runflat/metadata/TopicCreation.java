package io.runflat.metadata;

/**
 * The state of the cluster when a topic was created. Since cluster version 3.
 *
 * @param leaderEpoch the first leader epoch of the topic's original partitions, which is above those of all deleted
 *     topics
 * @param hasPredecessor whether the topic's name was among the recorded names of deleted topics
 */
public record TopicCreation(int leaderEpoch, boolean hasPredecessor) {}
