package io.runflat.metadata;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The values of the {@link BrokerSetting}s and {@link GroupSetting}s. Immutable.
 *
 * @param valuesByBroker the non-empty maps from setting name to value, by broker ID or {@link #CLUSTER_DEFAULT}
 * @param valuesByGroup likewise, by group ID
 */
public record BrokerOverrides(
        SortedMap<Integer, Map<String, String>> valuesByBroker, SortedMap<String, Map<String, String>> valuesByGroup) {
    public static final int CLUSTER_DEFAULT = -1;
    public static final long UNLIMITED_RATE = Long.MAX_VALUE;
    public static final int DEFAULT_SLOW_BROKER_MIN_DELAY_MS = 20;
    public static final int DEFAULT_MAX_MOVES_PER_BROKER = 4;
    public static final BrokerOverrides EMPTY = new BrokerOverrides(Collections.emptySortedMap());

    public BrokerOverrides(SortedMap<Integer, Map<String, String>> valuesByBroker) {
        this(valuesByBroker, Collections.emptySortedMap());
    }

    public Map<String, String> getGroupValues(String groupId) {
        return valuesByGroup.getOrDefault(groupId, Map.of());
    }

    public int getGroupValue(String groupId, GroupSetting setting, int brokerValue) {
        String value = getGroupValues(groupId).get(setting.getName());
        return value == null ? brokerValue : Integer.parseInt(value);
    }

    /** Returns the values that were set for {@code brokerId} itself. */
    public Map<String, String> getValues(int brokerId) {
        return valuesByBroker.getOrDefault(brokerId, Map.of());
    }

    /** Returns the broker's own value, or else the cluster default. */
    public @Nullable String findValue(int brokerId, BrokerSetting setting) {
        String value = getValues(brokerId).get(setting.getName());
        return value != null ? value : getValues(CLUSTER_DEFAULT).get(setting.getName());
    }

    /**
     * Returns the dynamic defaults of topics by {@link TopicSetting#getName}. They replace those of every broker's
     * file.
     */
    public Map<String, String> getTopicDefaults() {
        Map<String, String> defaults = new TreeMap<>();
        for (TopicSetting setting : List.of(TopicSetting.RETENTION_MS, TopicSetting.RETENTION_BYTES)) {
            String value = getValues(CLUSTER_DEFAULT).get(setting.getBrokerSettingName());
            if (value != null) {
                defaults.put(setting.getName(), value);
            }
        }
        return defaults;
    }

    public boolean isCordoned(int brokerId) {
        return findValue(brokerId, BrokerSetting.CORDONED_LOG_DIRS) != null;
    }

    public boolean isDraining(int brokerId) {
        return isCordoned(brokerId) && Boolean.parseBoolean(findValue(brokerId, BrokerSetting.DRAIN_ENABLE));
    }

    public boolean isRebalancing() {
        return Boolean.parseBoolean(findValue(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE));
    }

    public BalancerMode getBalancerMode(BalancerMode controllerMode) {
        String value = findValue(CLUSTER_DEFAULT, BrokerSetting.BALANCER_MODE);
        return value == null ? controllerMode : BalancerMode.valueOf(value.toUpperCase(Locale.ROOT));
    }

    public int getMaxMovesPerBroker() {
        String value = findValue(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_MAX_MOVES);
        return value == null ? DEFAULT_MAX_MOVES_PER_BROKER : Integer.parseInt(value);
    }

    public List<Integer> getLostBrokerIds() {
        String value = findValue(CLUSTER_DEFAULT, BrokerSetting.REASSIGNMENT_LOST_BROKERS);
        return value == null
                ? List.of()
                : Arrays.stream(value.split(",")).map(Integer::valueOf).toList();
    }

    /**
     * Restores the coordinators of a partition with a lost range. Off by default, because their groups may then get
     * outdated offsets or none; set it when a coordinator's log message asks for it. See
     * journal/decisions/scrub-and-repair.md.
     */
    public boolean skipsLostOffsetsRanges() {
        return Boolean.parseBoolean(findValue(CLUSTER_DEFAULT, BrokerSetting.OFFSETS_SKIP_LOST_RANGES));
    }

    public boolean retainsUnassignedLogs(int brokerId) {
        return Boolean.parseBoolean(findValue(brokerId, BrokerSetting.RETAIN_UNASSIGNED_LOGS));
    }

    public int getSlowBrokerMinDelayMs(int brokerId) {
        String value = findValue(brokerId, BrokerSetting.SLOW_BROKER_MIN_DELAY_MS);
        return value == null ? DEFAULT_SLOW_BROKER_MIN_DELAY_MS : Integer.parseInt(value);
    }

    /** Returns bytes per second, or {@link #UNLIMITED_RATE}. */
    public long getRate(int brokerId, BrokerSetting setting) {
        String value = findValue(brokerId, setting);
        return value == null ? UNLIMITED_RATE : Long.parseLong(value);
    }

    BrokerOverrides replaceValues(int brokerId, Map<String, String> values) {
        return new BrokerOverrides(replaceEntry(valuesByBroker, brokerId, values), valuesByGroup);
    }

    BrokerOverrides replaceGroupValues(String groupId, Map<String, String> values) {
        return new BrokerOverrides(valuesByBroker, replaceEntry(valuesByGroup, groupId, values));
    }

    private static <K> SortedMap<K, Map<String, String>> replaceEntry(
            SortedMap<K, Map<String, String>> entries, K key, Map<String, String> values) {
        SortedMap<K, Map<String, String>> changed = new TreeMap<>(entries);
        changed.compute(key, (_, _) -> values.isEmpty() ? null : values);
        return Collections.unmodifiableSortedMap(changed);
    }
}
