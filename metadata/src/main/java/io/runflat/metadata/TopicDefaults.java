package io.runflat.metadata;

import java.util.Map;

/**
 * A broker's defaults for the topics that are created through it.
 *
 * @param partitionCount {@code num.partitions}
 * @param replicationFactor {@code default.replication.factor}
 * @param settings the values that the broker's file sets, by {@link TopicSetting#getName}
 */
public record TopicDefaults(int partitionCount, int replicationFactor, Map<String, String> settings) {
    public static final TopicDefaults STANDARD = new TopicDefaults(1, 3, Map.of());
}
