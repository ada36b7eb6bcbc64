package io.runflat.metadata;

import static io.runflat.metadata.SettingValidator.requireChoice;
import static io.runflat.metadata.SettingValidator.requireFraction;
import static io.runflat.metadata.SettingValidator.requirePolicies;
import static io.runflat.metadata.SettingValidator.requireRange;
import static io.runflat.metadata.SettingValidator.requireReplicaList;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The supported topic settings, with Kafka's names and types. Every other name is rejected. */
public enum TopicSetting {
    CLEANUP_POLICY(
            "cleanup.policy",
            "log.cleanup.policy",
            Type.LIST,
            "delete",
            requirePolicies(),
            "Whether old segments are deleted, the log is compacted to the last record of each key, or both."),
    COMMIT_RULE(
            "commit.rule",
            null,
            Type.STRING,
            "quorum",
            requireChoice("the commit rule is unknown", "quorum", "all"),
            "Whether a commit waits only for min.insync.replicas ISR members, and at least two, or also until all members have received it."),
    COMPRESSION_TYPE(
            "compression.type",
            "compression.type",
            Type.STRING,
            "producer",
            requireChoice("the codec is unknown", "producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"),
            "Brokers compress stored data with zstd for every value, and consumers get each batch as its producer sent it."),
    DELETE_RETENTION_MS(
            "delete.retention.ms",
            "log.cleaner.delete.retention.ms",
            Type.LONG,
            "86400000",
            requireRange(0, Long.MAX_VALUE),
            "How long a tombstone stays after every replica has removed the older records of its key."),
    DELETION_PROTECTION_ENABLE(
            "deletion.protection.enable",
            null,
            Type.BOOLEAN,
            "false",
            requireChoice("not a boolean", "true", "false"),
            "Whether the controller refuses to delete the topic. Retention and DeleteRecords still apply."),
    FILE_DELETE_DELAY_MS(
            "file.delete.delay.ms",
            null,
            Type.LONG,
            "60000",
            requireRange(0, Long.MAX_VALUE),
            "Has no effect: a segment is deleted as soon as no reader needs it."),
    FLUSH_MESSAGES(
            "flush.messages",
            null,
            Type.LONG,
            "9223372036854775807",
            requireRange(1, Long.MAX_VALUE),
            "Always met: every record is synced before it is acknowledged."),
    FLUSH_MS(
            "flush.ms",
            null,
            Type.LONG,
            "9223372036854775807",
            requireRange(0, Long.MAX_VALUE),
            "Always met: every record is synced before it is acknowledged."),
    FOLLOWER_THROTTLED_REPLICAS(
            "follower.replication.throttled.replicas",
            null,
            Type.LIST,
            "",
            requireReplicaList(),
            "The replicas whose catch-up is throttled."),
    INDEX_INTERVAL_BYTES(
            "index.interval.bytes",
            null,
            Type.INT,
            "4096",
            requireRange(0, Integer.MAX_VALUE),
            "Has no effect: the index has a fixed density."),
    LEADER_THROTTLED_REPLICAS(
            "leader.replication.throttled.replicas",
            null,
            Type.LIST,
            "",
            requireReplicaList(),
            "The replicas that, as leaders, throttle the catch-up of their followers."),
    LOCAL_RETENTION_BYTES(
            "local.retention.bytes",
            null,
            Type.LONG,
            "-2",
            requireRange(-2, Long.MAX_VALUE),
            "The size of a tiered replica above which uploaded segments leave the disk. -1 is no limit, and -2 is retention.bytes."),
    LOCAL_RETENTION_MS(
            "local.retention.ms",
            null,
            Type.LONG,
            "3600000",
            requireRange(-2, Long.MAX_VALUE),
            "The age above which uploaded segments leave the disk. -1 is no limit, and -2 is retention.ms."),
    MAX_COMPACTION_LAG_MS(
            "max.compaction.lag.ms",
            "log.cleaner.max.compaction.lag.ms",
            Type.LONG,
            "9223372036854775807",
            requireRange(1, Long.MAX_VALUE),
            "The age by which a record is due for compaction, whatever the dirty ratio."),
    MAX_MESSAGE_BYTES(
            "max.message.bytes",
            "message.max.bytes",
            Type.INT,
            "1048588",
            requireRange(0, 64 * 1024 * 1024),
            "The largest record batch, after compression."),
    MESSAGE_TIMESTAMP_AFTER_MAX_MS(
            "message.timestamp.after.max.ms",
            "log.message.timestamp.after.max.ms",
            Type.LONG,
            "9223372036854775807",
            requireRange(0, Long.MAX_VALUE),
            "With CreateTime, how far a record's timestamp may be ahead of the leader's clock."),
    MESSAGE_TIMESTAMP_BEFORE_MAX_MS(
            "message.timestamp.before.max.ms",
            "log.message.timestamp.before.max.ms",
            Type.LONG,
            "9223372036854775807",
            requireRange(0, Long.MAX_VALUE),
            "With CreateTime, how far a record's timestamp may be behind the leader's clock."),
    MESSAGE_TIMESTAMP_TYPE(
            "message.timestamp.type",
            "log.message.timestamp.type",
            Type.STRING,
            "CreateTime",
            requireChoice("the timestamp type is unknown", "CreateTime", "LogAppendTime"),
            "Whether records keep the producer's timestamp or get the leader's."),
    MIN_CLEANABLE_DIRTY_RATIO(
            "min.cleanable.dirty.ratio",
            "log.cleaner.min.cleanable.ratio",
            Type.DOUBLE,
            "0.5",
            requireFraction(),
            "The uncompacted fraction of a log at which compaction starts."),
    MIN_COMPACTION_LAG_MS(
            "min.compaction.lag.ms",
            "log.cleaner.min.compaction.lag.ms",
            Type.LONG,
            "0",
            requireRange(0, Long.MAX_VALUE),
            "The age below which a record is not compacted."),
    MIN_INSYNC_REPLICAS(
            "min.insync.replicas",
            "min.insync.replicas",
            Type.INT,
            "2",
            requireRange(1, Integer.MAX_VALUE),
            "The number of durable copies that a commit needs, at most the replica count."),
    PREALLOCATE(
            "preallocate",
            null,
            Type.BOOLEAN,
            "false",
            requireChoice("the value is not a boolean", "true", "false"),
            "Has no effect: appends go to pre-written WAL files."),
    REMOTE_STORAGE_ENABLE(
            "remote.storage.enable",
            null,
            Type.BOOLEAN,
            "false",
            requireChoice("the value is not a boolean", "true", "false"),
            "Whether committed records are uploaded to the object store. It cannot be turned off again."),
    RETENTION_BYTES(
            "retention.bytes",
            "log.retention.bytes",
            Type.LONG,
            "-1",
            requireRange(-1, Long.MAX_VALUE),
            "The size of a partition above which old segments are deleted, or -1 for no limit."),
    RETENTION_MS(
            "retention.ms",
            "log.retention.ms",
            Type.LONG,
            "259200000",
            requireRange(-1, Long.MAX_VALUE),
            "The age above which segments are deleted, or -1 for no limit."),
    SEGMENT_BYTES(
            "segment.bytes",
            "log.segment.bytes",
            Type.INT,
            "1073741824",
            requireRange(1024, Integer.MAX_VALUE),
            "The size at which a new segment starts."),
    SEGMENT_INDEX_BYTES(
            "segment.index.bytes",
            null,
            Type.INT,
            "10485760",
            requireRange(4, Integer.MAX_VALUE),
            "Has no effect: an index never limits its segment's size."),
    SEGMENT_JITTER_MS(
            "segment.jitter.ms",
            null,
            Type.LONG,
            "0",
            requireRange(0, Long.MAX_VALUE),
            "Has no effect: starting a segment does not delay appends."),
    SEGMENT_MS(
            "segment.ms",
            "log.roll.ms",
            Type.LONG,
            "604800000",
            requireRange(1, Long.MAX_VALUE),
            "The age at which a new segment starts."),
    UNCLEAN_LEADER_ELECTION_ENABLE(
            "unclean.leader.election.enable",
            "unclean.leader.election.enable",
            Type.BOOLEAN,
            "false",
            requireChoice("automatic unclean election is not supported", "false"),
            "Only an operator can force an election that may lose data.");

    /** Has the names of the corresponding constants of Kafka's {@code ConfigType}. */
    public enum Type {
        BOOLEAN,
        STRING,
        INT,
        LONG,
        DOUBLE,
        LIST
    }

    private final String settingName;
    private final @Nullable String brokerSettingName;
    private final Type type;
    private final String defaultValue;
    private final String documentation;

    @SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless.
    private final SettingValidator validator;

    TopicSetting(
            String settingName,
            @Nullable String brokerSettingName,
            Type type,
            String defaultValue,
            SettingValidator validator,
            String documentation) {
        this.settingName = settingName;
        this.brokerSettingName = brokerSettingName;
        this.type = type;
        this.defaultValue = defaultValue;
        this.validator = validator;
        this.documentation = documentation;
    }

    /** Returns the settings whose default is a broker setting. */
    public static List<TopicSetting> listWithBrokerDefault() {
        return Arrays.stream(values())
                .filter(setting -> setting.brokerSettingName != null)
                .toList();
    }

    public static @Nullable TopicSetting findByName(String settingName) {
        for (TopicSetting setting : values()) {
            if (setting.settingName.equals(settingName)) {
                return setting;
            }
        }
        return null;
    }

    /** @throws IllegalArgumentException with a message for the user if the setting is not supported */
    public static TopicSetting getByName(String settingName) {
        TopicSetting setting = findByName(settingName);
        if (setting == null) {
            throw new IllegalArgumentException(
                    "Topic setting " + settingName + " is not supported; supported settings: "
                            + Arrays.stream(values()).map(TopicSetting::getName).toList());
        }
        return setting;
    }

    public String getName() {
        return settingName;
    }

    /** The broker setting that gives the default for new topics, or else the name of this setting. */
    public String getBrokerSettingName() {
        return Objects.requireNonNullElse(brokerSettingName, settingName);
    }

    public Type getType() {
        return type;
    }

    public String getDefaultValue() {
        return defaultValue;
    }

    public String describeValidValues() {
        return validator.validValues();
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
        String text = value.strip();
        return validator.parseValue(settingName, type == Type.BOOLEAN ? text.toLowerCase(Locale.ROOT) : text);
    }

    public String getValueOrDefault(Map<String, String> valuesByName) {
        return valuesByName.getOrDefault(settingName, defaultValue);
    }
}
