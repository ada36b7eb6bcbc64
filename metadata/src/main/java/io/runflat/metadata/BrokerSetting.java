package io.runflat.metadata;

import java.util.Arrays;
import java.util.List;

/** The broker settings that the controller stores, and that change without a restart. Every other name is rejected. */
public enum BrokerSetting {
    CORDONED_LOG_DIRS(
            "cordoned.log.dirs", TopicSetting.Type.LIST, "With the value *, the broker gets no new replicas."),
    BALANCER_MODE("balancer.mode", TopicSetting.Type.STRING, "Overrides the controllers' setting of the same name."),
    DRAIN_ENABLE(
            "drain.enable",
            TopicSetting.Type.BOOLEAN,
            "Moves all replicas off a cordoned broker. The controller then deletes the setting."),
    REBALANCE_ENABLE(
            "rebalance.enable",
            TopicSetting.Type.BOOLEAN,
            "Evens out the replicas and preferred leaders, including explicit assignments. The controller then deletes the setting."),
    REASSIGNMENT_MAX_MOVES(
            "reassignment.max.moves.per.broker",
            TopicSetting.Type.INT,
            "The concurrent moves that the controller lets a broker send or receive."),
    REASSIGNMENT_LOST_BROKERS(
            "reassignment.lost.brokers",
            TopicSetting.Type.LIST,
            "The brokers for whose recovery a drain or rebalance does not wait."),
    FOLLOWER_THROTTLED_RATE(
            "follower.replication.throttled.rate",
            TopicSetting.Type.LONG,
            "The bytes per second that the broker receives for throttled replicas."),
    LEADER_THROTTLED_RATE(
            "leader.replication.throttled.rate",
            TopicSetting.Type.LONG,
            "The bytes per second that the broker sends to throttled replicas."),
    REASSIGNMENT_THROTTLED_RATE(
            "reassignment.throttled.rate",
            TopicSetting.Type.LONG,
            "Throttles every replica that a reassignment adds, and limits both of the other rates."),
    OFFSETS_SKIP_LOST_RANGES(
            "offsets.skip.lost.ranges",
            TopicSetting.Type.BOOLEAN,
            "Lets coordinators skip entries of the offsets topic that no replica has, which may lose committed offsets."),
    RETAIN_UNASSIGNED_LOGS(
            "retain.unassigned.logs",
            TopicSetting.Type.BOOLEAN,
            "Keeps the logs that the metadata does not assign to the broker, and suspends retention and compaction. An accepted loss of metadata sets it."),
    SLOW_BROKER_MIN_DELAY_MS(
            "slow.broker.min.delay.ms",
            TopicSetting.Type.LONG,
            "The round trip above which a probe to or from the broker counts as late."),
    LOG_RETENTION_MS(TopicSetting.RETENTION_MS),
    LOG_RETENTION_BYTES(TopicSetting.RETENTION_BYTES),
    MAX_CONNECTIONS("max.connections", TopicSetting.Type.INT, "Further client connections are closed at once."),
    MAX_CONNECTIONS_PER_IP(
            "max.connections.per.ip", TopicSetting.Type.INT, "The limit of connections for each client address."),
    MAX_CONNECTIONS_PER_IP_OVERRIDES(
            "max.connections.per.ip.overrides",
            TopicSetting.Type.STRING,
            "Replaces max.connections.per.ip for these addresses.");

    /** An admin client needs two connections, so a lower limit would prevent its own removal, also after a restart. */
    private static final int MIN_CONNECTION_LIMIT = 2;

    public static final String ALL_DIRECTORIES = "*";

    private final String settingName;
    private final TopicSetting.Type type;
    private final String documentation;

    BrokerSetting(String settingName, TopicSetting.Type type, String documentation) {
        this.settingName = settingName;
        this.type = type;
        this.documentation = documentation;
    }

    BrokerSetting(TopicSetting topicSetting) {
        this(topicSetting.getBrokerSettingName(), topicSetting.getType(), topicSetting.getDocumentation());
    }

    /** @throws IllegalArgumentException with a message for the user if the setting is not dynamic */
    public static BrokerSetting getByName(String settingName) {
        List<String> names = Arrays.stream(values()).map(BrokerSetting::getName).toList();
        if (!names.contains(settingName)) {
            throw new IllegalArgumentException("Broker setting " + settingName
                    + " cannot change while the broker runs; dynamic settings: " + names);
        }
        return values()[names.indexOf(settingName)];
    }

    /** Returns whether the setting can only be the default of all brokers. */
    public boolean isClusterWide() {
        return switch (this) {
            case BALANCER_MODE,
                    REBALANCE_ENABLE,
                    REASSIGNMENT_MAX_MOVES,
                    REASSIGNMENT_LOST_BROKERS,
                    OFFSETS_SKIP_LOST_RANGES,
                    LOG_RETENTION_MS,
                    LOG_RETENTION_BYTES -> true;
            default -> false;
        };
    }

    /** Returns whether the setting cannot be the default of all brokers. */
    public boolean needsBrokerId() {
        return this == CORDONED_LOG_DIRS || this == DRAIN_ENABLE;
    }

    public int getMinClusterVersion() {
        return switch (this) {
            case LOG_RETENTION_MS,
                    LOG_RETENTION_BYTES,
                    MAX_CONNECTIONS,
                    MAX_CONNECTIONS_PER_IP,
                    MAX_CONNECTIONS_PER_IP_OVERRIDES -> ClusterVersion.DYNAMIC_LIMITS;
            default -> ClusterVersion.OLDEST_SUPPORTED;
        };
    }

    public String getName() {
        return settingName;
    }

    public TopicSetting.Type getType() {
        return type;
    }

    public String getDocumentation() {
        return documentation;
    }

    /**
     * Returns the canonical form of {@code value}.
     *
     * @throws IllegalArgumentException with a message for the user if the value is invalid or not supported
     */
    public String normalizeValue(String value) {
        SettingValidator validator = switch (this) {
            case CORDONED_LOG_DIRS ->
                SettingValidator.requireChoice("single directories cannot be cordoned", ALL_DIRECTORIES);
            case BALANCER_MODE ->
                SettingValidator.requireChoice(
                        "not a mode",
                        Arrays.stream(BalancerMode.values())
                                .map(BalancerMode::toString)
                                .toArray(String[]::new));
            case REASSIGNMENT_LOST_BROKERS -> SettingValidator.requireBrokerIds();
            case DRAIN_ENABLE, REBALANCE_ENABLE, OFFSETS_SKIP_LOST_RANGES, RETAIN_UNASSIGNED_LOGS ->
                SettingValidator.requireChoice("not a boolean", "true", "false");
            case FOLLOWER_THROTTLED_RATE, LEADER_THROTTLED_RATE, REASSIGNMENT_THROTTLED_RATE ->
                SettingValidator.requireRange(1, Long.MAX_VALUE);
            case REASSIGNMENT_MAX_MOVES, SLOW_BROKER_MIN_DELAY_MS ->
                SettingValidator.requireRange(1, Integer.MAX_VALUE);
            case LOG_RETENTION_MS, LOG_RETENTION_BYTES -> SettingValidator.requireRange(-1, Long.MAX_VALUE);
            case MAX_CONNECTIONS, MAX_CONNECTIONS_PER_IP ->
                SettingValidator.requireRange(MIN_CONNECTION_LIMIT, Integer.MAX_VALUE);
            case MAX_CONNECTIONS_PER_IP_OVERRIDES -> SettingValidator.requireAddressLimits();
        };
        return validator.parseValue(settingName, value.strip());
    }
}
