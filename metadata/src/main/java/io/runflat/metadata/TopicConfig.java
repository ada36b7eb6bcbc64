package io.runflat.metadata;

import java.util.Map;

/**
 * The effective settings of a topic. Its {@code min.insync.replicas} is in each {@link PartitionInfo}.
 *
 * @param overrides the settings given for this topic, by their Kafka names
 */
public record TopicConfig(
        long retentionMs,
        long retentionBytes,
        long segmentBytes,
        long segmentMs,
        int maxMessageBytes,
        boolean logAppendTime,
        Map<String, String> overrides) {}
