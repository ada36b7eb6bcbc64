package io.runflat.metadata;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The effective settings of a topic. Its {@code min.insync.replicas}, capped at the replica count, is in each
 * {@link PartitionInfo}.
 *
 * @param overrides the settings given for this topic, by their Kafka names
 * @param brokerDefaults the defaults in effect, by the same names: those of the creation, with the longest retention of
 *     any broker
 * @param creationDefaults the defaults of the broker that created the topic, or null if they equal
 *     {@code brokerDefaults}
 */
public record TopicConfig(
        long retentionMs,
        long retentionBytes,
        long segmentBytes,
        long segmentMs,
        int maxMessageBytes,
        boolean logAppendTime,
        Map<String, String> overrides,
        Map<String, String> brokerDefaults,
        @Nullable Map<String, String> creationDefaults) {
    public static final TopicConfig DEFAULT = create(Map.of(), Map.of());

    private static final long SAME_AS_TOTAL_LIMIT = -2;

    /** Where an effective value comes from, in order of precedence. */
    public enum Source {
        TOPIC,
        BROKER,
        DEFAULT
    }

    /** @throws IllegalArgumentException with a message for the user if a name or a value is invalid or not supported */
    public static TopicConfig create(Map<String, String> overrides, Map<String, String> brokerDefaults) {
        return create(normalizeValues(overrides), normalizeValues(brokerDefaults), null);
    }

    private static TopicConfig create(
            Map<String, String> topic, Map<String, String> broker, @Nullable Map<String, String> creation) {
        return new TopicConfig(
                Long.parseLong(resolveValue(TopicSetting.RETENTION_MS, topic, broker)),
                Long.parseLong(resolveValue(TopicSetting.RETENTION_BYTES, topic, broker)),
                Long.parseLong(resolveValue(TopicSetting.SEGMENT_BYTES, topic, broker)),
                Long.parseLong(resolveValue(TopicSetting.SEGMENT_MS, topic, broker)),
                Integer.parseInt(resolveValue(TopicSetting.MAX_MESSAGE_BYTES, topic, broker)),
                resolveValue(TopicSetting.MESSAGE_TIMESTAMP_TYPE, topic, broker).equals("LogAppendTime"),
                topic,
                broker,
                creation);
    }

    public Map<String, String> getCreationDefaults() {
        return creationDefaults == null ? brokerDefaults : creationDefaults;
    }

    /** Keeps the overrides and the creation defaults. */
    public TopicConfig replaceBrokerDefaults(Map<String, String> defaults) {
        Map<String, String> creation = getCreationDefaults();
        return create(overrides, normalizeValues(defaults), creation.equals(defaults) ? null : creation);
    }

    public boolean isCompacted() {
        return getValue(TopicSetting.CLEANUP_POLICY).contains("compact");
    }

    public boolean isTiered() {
        return getValue(TopicSetting.REMOTE_STORAGE_ENABLE).equals("true");
    }

    /** Returns -1 for no limit. */
    public long getLocalRetentionMs() {
        return resolveLocalLimit(TopicSetting.LOCAL_RETENTION_MS, retentionMs);
    }

    /** Returns -1 for no limit. */
    public long getLocalRetentionBytes() {
        return resolveLocalLimit(TopicSetting.LOCAL_RETENTION_BYTES, retentionBytes);
    }

    private long resolveLocalLimit(TopicSetting setting, long totalLimit) {
        long limit = Long.parseLong(getValue(setting));
        return limit == SAME_AS_TOTAL_LIMIT ? totalLimit : limit;
    }

    public boolean allowsQuorumCommit() {
        return getValue(TopicSetting.COMMIT_RULE).equals("quorum");
    }

    public CleanupPolicy getCleanupPolicy() {
        return CleanupPolicy.parsePolicy(this);
    }

    public String getValue(TopicSetting setting) {
        return resolveValue(setting, overrides, brokerDefaults);
    }

    /** Returns the value of a setting whose default is no limit, without parsing that default. */
    public long getLimit(TopicSetting setting) {
        return getSource(setting) == Source.DEFAULT ? Long.MAX_VALUE : Long.parseLong(getValue(setting));
    }

    public Source getSource(TopicSetting setting) {
        if (overrides.containsKey(setting.getName())) {
            return Source.TOPIC;
        }
        return brokerDefaults.containsKey(setting.getName()) ? Source.BROKER : Source.DEFAULT;
    }

    /** Returns the effective {@code min.insync.replicas} of a partition with {@code replicaCount} replicas. */
    public int getMinInsyncReplicas(int replicaCount) {
        return Math.min(Integer.parseInt(getValue(TopicSetting.MIN_INSYNC_REPLICAS)), replicaCount);
    }

    /** Returns whether a list of throttled replicas names the follower or the leader of the partition. */
    public boolean isReplicaThrottled(int partitionIndex, int followerId, int leaderId) {
        return containsReplica(TopicSetting.FOLLOWER_THROTTLED_REPLICAS, partitionIndex, followerId)
                || containsReplica(TopicSetting.LEADER_THROTTLED_REPLICAS, partitionIndex, leaderId);
    }

    /** Returns whether {@code setting}, a list of throttled replicas, names that replica. */
    private boolean containsReplica(TopicSetting setting, int partitionIndex, int brokerId) {
        String replicas = getValue(setting);
        return replicas.equals("*") || ("," + replicas + ",").contains("," + partitionIndex + ":" + brokerId + ",");
    }

    private static String resolveValue(TopicSetting setting, Map<String, String> topic, Map<String, String> broker) {
        return topic.getOrDefault(setting.getName(), setting.getValueOrDefault(broker));
    }

    private static Map<String, String> normalizeValues(Map<String, String> values) {
        SortedMap<String, String> normalized = new TreeMap<>(values);
        normalized.replaceAll((name, value) -> TopicSetting.getByName(name).normalizeValue(value));
        return Collections.unmodifiableSortedMap(normalized);
    }
}
