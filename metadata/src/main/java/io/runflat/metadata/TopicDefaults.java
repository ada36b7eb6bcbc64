package io.runflat.metadata;

import java.util.Map;
import java.util.TreeMap;

/**
 * A broker's defaults for the topics that are created through it.
 *
 * @param partitionCount {@code num.partitions}
 * @param replicationFactor {@code default.replication.factor}
 * @param settings the values that the broker's file sets, by {@link TopicSetting#getName}
 */
public record TopicDefaults(int partitionCount, int replicationFactor, Map<String, String> settings) {
    public static final TopicDefaults STANDARD = new TopicDefaults(1, 3, Map.of());

    /**
     * Omits the settings that a controller of {@code clusterVersion} may reject, as a broker of that release would. It
     * keeps {@code cleanup.policy}, so that a topic which should be compacted is rejected instead of created without
     * compaction.
     */
    public TopicDefaults omitUnsupportedSettings(int clusterVersion) {
        Map<String, String> supported = new TreeMap<>(settings);
        supported.entrySet().removeIf(entry -> {
            TopicSetting setting = TopicSetting.findByName(entry.getKey());
            return setting != null
                    && setting != TopicSetting.CLEANUP_POLICY
                    && !setting.isSupported(entry.getValue(), clusterVersion);
        });
        return new TopicDefaults(partitionCount, replicationFactor, supported);
    }
}
