package io.runflat.server.config;

import static io.runflat.server.config.Role.BROKER;
import static io.runflat.server.config.Role.CONTROLLER;
import static io.runflat.server.config.ValueFormat.createChoice;
import static io.runflat.server.config.ValueFormat.createIntRange;
import static io.runflat.server.config.ValueFormat.createLongRange;
import static java.lang.Integer.MAX_VALUE;

import io.runflat.common.Endpoint;
import io.runflat.controller.ControllerConfig;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.controller.validation.TopicValidation;
import io.runflat.groups.model.GroupConfig;
import io.runflat.kafka.config.ConfigVariables;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicSetting;
import io.runflat.storage.StorageConfig;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The table of settings. Validation, DescribeConfigs and docs/reference/configuration.md all come from it. */
final class Settings {
    private static final int MIB = 1024 * 1024;
    private static final GroupConfig GROUPS = GroupConfig.DEFAULTS;
    private static final Map<String, Setting<?>> SETTINGS_BY_NAME = new LinkedHashMap<>();

    static final Setting<Role> PROCESS_ROLES = defineRequired(
            "process.roles",
            createChoice(List.of(Role.values()), "a process has exactly one role"),
            "The role of this process.");
    static final Setting<Integer> NODE_ID = defineRequired(
            "node.id", createIntRange(0, MAX_VALUE), "Unique among the brokers and controllers of the cluster.");
    static final Setting<String> CLUSTER_ID = defineRequired(
            "cluster.id", ValueFormat.TEXT, "The same on every node. Nodes with different values refuse each other.");
    static final Setting<List<Map.Entry<Integer, Endpoint>>> CONTROLLER_QUORUM_VOTERS = defineRequired(
            "controller.quorum.voters",
            AddressFormats.VOTERS,
            "The controllers that form the cluster. After a voter change, only addresses.");
    static final Setting<List<Path>> LOG_DIRS = defineRequired(
            "log.dirs",
            ValueFormat.createList(
                    "paths", text -> Path.of(text).toAbsolutePath().normalize(), path -> path),
            "The data directories, one per disk. They are created if missing. A controller takes one.");

    static final Setting<List<Map.Entry<String, Endpoint>>> LISTENERS = define(
            "listeners",
            null,
            AddressFormats.LISTENERS,
            null,
            "The sockets to bind. An empty host is loopback, or all interfaces if the listener is advertised at another"
                    + " host. Default: `PLAINTEXT://127.0.0.1:9092`; for a controller, the port of its voter entry with an"
                    + " empty host.");
    static final Setting<List<Map.Entry<String, Endpoint>>> ADVERTISED_LISTENERS = define(
            "advertised.listeners",
            null,
            AddressFormats.LISTENERS,
            null,
            "Where clients and peers reach a broker's listeners. Default: the bound addresses.");
    static final Setting<List<String>> CONTROLLER_LISTENER_NAMES = define(
            "controller.listener.names",
            null,
            AddressFormats.LISTENER_NAMES,
            "CONTROLLER",
            "A controller's listener has one of these names, and a broker's listeners have none.");
    static final Setting<String> INTER_BROKER_LISTENER_NAME = define(
            "inter.broker.listener.name",
            null,
            AddressFormats.LISTENER_NAME,
            null,
            "The only listener of a broker that accepts replication. It serves clients too. Default: the only listener,"
                    + " or else the one named by `security.inter.broker.protocol`.");
    static final Setting<List<Map.Entry<String, String>>> LISTENER_SECURITY_PROTOCOL_MAP = define(
            "listener.security.protocol.map",
            null,
            AddressFormats.PROTOCOLS,
            null,
            "The protocol of each listener: `PLAINTEXT`, `SSL`, `SASL_PLAINTEXT` or `SASL_SSL`; see [security](../operations/security.md).");
    static final Setting<SecurityProtocol> INTER_BROKER_PROTOCOL = define(
            "security.inter.broker.protocol",
            null,
            createChoice(List.of(SecurityProtocol.values()), ""),
            null,
            "Selects the inter-broker listener that is named after this protocol. Default: `PLAINTEXT`.");
    static final Setting<Endpoint> METRICS_LISTENER = define(
            "metrics.listener",
            null,
            AddressFormats.ENDPOINT,
            null,
            "Serves [metrics and health probes](../operations/monitoring.md) over HTTP, without authentication. An empty host is loopback.");
    static final Setting<Integer> METRICS_MAX_SERIES = define(
            "metrics.max.series",
            BROKER,
            createIntRange(0, 1_000_000),
            10_000,
            "The largest number of series of each metric that has a topic, partition, group, client ID or user label.");
    static final Setting<Boolean> METRICS_EXPOSE_CLIENT_NAMES = define(
            "metrics.expose.client.names",
            BROKER,
            ValueFormat.BOOLEAN,
            null,
            "Whether `metrics.listener` shows client IDs and user names. Default: only while ACLs are off.");
    static final Setting<List<String>> CONFIG_PROVIDERS = define(
            ConfigVariables.PROVIDERS_KEY,
            null,
            ValueFormat.createList("names", ValueFormat.TEXT.parser(), name -> name),
            null,
            "The providers of [variables](#variables).");
    static final Setting<Path> FAULT_INJECTION_CONTROL_FILE = define(
            "fault.injection.control.file",
            null,
            ValueFormat.PATH,
            null,
            "Enables [fault injection](#fault-injection) from this file. For tests only.");

    static final Setting<String> BROKER_RACK = define(
            "broker.rack", BROKER, ValueFormat.TEXT, null, "Replicas of a partition are placed in different racks.");
    static final Setting<Integer> SHARD_COUNT = define(
            "num.shards",
            BROKER,
            createIntRange(1, 256),
            null,
            "The event loops that serve partitions and connections. They share threads until the load needs more. Default: one per two cores, from 2 to 8; 1 on one core.");
    static final Setting<Long> STORAGE_MEMORY_BYTES = define(
            "storage.memory.bytes",
            BROKER,
            createLongRange(16 * MIB, Long.MAX_VALUE),
            null,
            "Off-heap memory per data directory for unwritten data and caches; it sets how long a stall is absorbed."
                    + " Default: up to a quarter of the memory divided by the directories, and at most 2 GiB.");
    static final Setting<Long> STORAGE_SCRUB_BYTES_PER_SECOND = define(
            "storage.scrub.bytes.per.second",
            BROKER,
            createLongRange(0, Long.MAX_VALUE),
            null,
            "The highest rate at which each data directory reads its segments to find corruption. 0 disables the scrub."
                    + " Default: 32 MiB/s, or more if a pass would outlast the retention or 7 days.");
    static final Setting<Long> STORAGE_SCRUB_INTERVAL_MS = define(
            "storage.scrub.interval.ms",
            BROKER,
            createLongRange(1_000, Integer.MAX_VALUE),
            StorageConfig.Scrub.DEFAULT.intervalMs(),
            "The shortest time between the starts of two scrub passes. A restart starts or resumes one at once. A healthy directory also writes a checkpoint this often.");
    static final Setting<Long> QUEUED_MAX_REQUEST_BYTES = define(
            "queued.max.request.bytes",
            BROKER,
            createLongRange(MIB, Long.MAX_VALUE),
            null,
            "Off-heap memory for client requests. Default: 1/96 to 1/32 of the memory, and at most 256 MiB.");
    static final Setting<Long> QUEUED_MAX_RESPONSE_BYTES = define(
            "queued.max.response.bytes",
            BROKER,
            createLongRange(MIB, Long.MAX_VALUE),
            null,
            "Off-heap memory for unsent responses. Default: 1/96 to 1/32 of the memory, and at most 256 MiB.");
    static final Setting<Integer> SOCKET_REQUEST_MAX_BYTES = define(
            "socket.request.max.bytes",
            BROKER,
            createIntRange(1024, 1024 * MIB),
            null,
            "A larger client request closes its connection. Default: 100 MiB, and at most a tenth of the memory.");
    static final Setting<Long> CONNECTIONS_MAX_IDLE_MS = define(
            "connections.max.idle.ms",
            BROKER,
            createLongRange(1_000, Long.MAX_VALUE),
            600_000,
            "A client connection is closed after this time without a request.");
    static final Setting<Integer> PRODUCER_ID_EXPIRATION_MS = define(
            "producer.id.expiration.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            TimeUnit.DAYS.toMillis(1),
            "A partition may move the sequence numbers of a producer that has been idle for this time from the heap to the disk.");
    static final Setting<Integer> PRODUCER_ID_RETENTION_COUNT = define(
            "producer.id.retention.count",
            BROKER,
            createIntRange(0, MAX_VALUE),
            100_000,
            "No producer moves to the disk while a data directory has at most this many pairs of a producer and a partition.");
    static final Setting<Boolean> AUTO_CREATE_TOPICS_ENABLE = define(
            "auto.create.topics.enable",
            BROKER,
            ValueFormat.BOOLEAN,
            true,
            "Whether a client's request for an unknown topic creates it.");
    static final Setting<Integer> NUM_PARTITIONS = define(
            "num.partitions",
            BROKER,
            createIntRange(1, 100_000),
            TopicDefaults.STANDARD.partitionCount(),
            "The default partition count of a new topic.");
    static final Setting<Integer> DEFAULT_REPLICATION_FACTOR = define(
            "default.replication.factor",
            BROKER,
            createIntRange(1, TopicValidation.MAX_REPLICATION_FACTOR),
            TopicDefaults.STANDARD.replicationFactor(),
            "The default replica count of a new topic. Creation is refused if there are fewer brokers.");

    static final Setting<Integer> OFFSETS_TOPIC_NUM_PARTITIONS = define(
            "offsets.topic.num.partitions",
            BROKER,
            createIntRange(1, 10_000),
            GROUPS.offsetsTopicPartitionCount(),
            "The partition count with which the topic for groups and committed offsets is created.");
    static final Setting<Integer> OFFSETS_TOPIC_REPLICATION_FACTOR = define(
            "offsets.topic.replication.factor",
            BROKER,
            createIntRange(1, TopicValidation.MAX_REPLICATION_FACTOR),
            GROUPS.offsetsTopicReplicationFactor(),
            "The replica count of that topic. Groups are unavailable until there are this many brokers.");
    static final Setting<Integer> OFFSETS_RETENTION_MINUTES = define(
            "offsets.retention.minutes",
            BROKER,
            createIntRange(1, MAX_VALUE),
            TimeUnit.MILLISECONDS.toMinutes(GROUPS.offsetsRetentionMs()),
            "How long the committed offsets of an empty group are kept.");
    static final Setting<Long> OFFSETS_RETENTION_CHECK_INTERVAL_MS = define(
            "offsets.retention.check.interval.ms",
            BROKER,
            createLongRange(1, Long.MAX_VALUE),
            GROUPS.retentionCheckIntervalMs(),
            "The interval of the check for expired offsets.");
    static final Setting<Integer> OFFSETS_COMMIT_TIMEOUT_MS = define(
            "offsets.commit.timeout.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.commitTimeoutMs(),
            "How long an offset commit waits for replication.");
    static final Setting<Long> OFFSETS_SNAPSHOT_MIN_BYTES = define(
            "offsets.snapshot.min.bytes",
            BROKER,
            createLongRange(1024, Long.MAX_VALUE),
            GROUPS.snapshotMinBytes(),
            "The minimum growth of an offsets partition between two snapshots.");
    static final Setting<Integer> OFFSET_METADATA_MAX_BYTES = define(
            "offset.metadata.max.bytes",
            BROKER,
            createIntRange(0, Short.MAX_VALUE),
            GROUPS.maxOffsetMetadataBytes(),
            "The largest metadata string of a committed offset.");
    static final Setting<Integer> GROUP_INITIAL_REBALANCE_DELAY_MS = define(
            "group.initial.rebalance.delay.ms",
            BROKER,
            createIntRange(0, MAX_VALUE),
            GROUPS.initialRebalanceDelayMs(),
            "How long an empty group waits for more members before its first rebalance.");
    static final Setting<Integer> GROUP_MIN_SESSION_TIMEOUT_MS = define(
            "group.min.session.timeout.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.minSessionTimeoutMs(),
            "The lowest `session.timeout.ms` that a consumer may use.");
    static final Setting<Integer> GROUP_MAX_SESSION_TIMEOUT_MS = define(
            "group.max.session.timeout.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.maxSessionTimeoutMs(),
            "The highest `session.timeout.ms` that a consumer may use.");
    static final Setting<Integer> GROUP_CONSUMER_SESSION_TIMEOUT_MS = define(
            "group.consumer.session.timeout.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.consumerSessionTimeoutMs(),
            "The session timeout of members with `group.protocol=consumer`.");
    static final Setting<Integer> GROUP_CONSUMER_HEARTBEAT_INTERVAL_MS = define(
            "group.consumer.heartbeat.interval.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.consumerHeartbeatIntervalMs(),
            "Their heartbeat interval, which must be lower than that timeout.");
    static final Setting<Integer> GROUP_MAX_SIZE = define(
            "group.max.size",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.maxGroupSize(),
            "The largest member count of a group.");
    static final Setting<Long> GROUP_MEMORY_BYTES = define(
            "group.memory.bytes",
            BROKER,
            createLongRange(MIB, Long.MAX_VALUE),
            null,
            "Heap for groups, members and committed offsets. Default: 1/32 of the memory, from 32 MiB to 256 MiB.");
    static final Setting<Integer> TRANSACTION_MAX_TIMEOUT_MS = define(
            "transaction.max.timeout.ms",
            BROKER,
            createIntRange(1, MAX_VALUE),
            GROUPS.transactions().maxTimeoutMs(),
            "The highest `transaction.timeout.ms` of a producer.");
    static final Setting<Long> TRANSACTIONAL_ID_EXPIRATION_MS = define(
            "transactional.id.expiration.ms",
            BROKER,
            createLongRange(1, Long.MAX_VALUE),
            GROUPS.transactions().idExpirationMs(),
            "How long an unused transactional ID is kept.");
    static final Setting<Long> TRANSACTION_MEMORY_BYTES = define(
            "transaction.memory.bytes",
            BROKER,
            createLongRange(MIB, Long.MAX_VALUE),
            null,
            "Heap for transactional IDs and their partitions. Default: that of `group.memory.bytes`.");

    static final Setting<Integer> BROKER_SESSION_TIMEOUT_MS = define(
            "broker.session.timeout.ms",
            CONTROLLER,
            createIntRange(500, 600_000),
            ControllerConfig.DEFAULT_SESSION_TIMEOUT_MS,
            "A broker without heartbeats is fenced after this time. A crashed process is fenced at once.");
    static final Setting<Integer> RECOVERY_ELECTION_WAIT_MS = define(
            "recovery.election.wait.ms",
            CONTROLLER,
            createIntRange(-1, MAX_VALUE),
            ControllerConfig.DEFAULT_RECOVERY_WAIT_MS,
            "How long a recovery election that has enough answers waits for a replica that may hold the only other copy of a record. -1 waits until it answers or an election is forced. With a limit, one old or corrupt disk can lose acknowledged records.");
    static final Setting<Long> ACCEPTED_METADATA_LOSS_VERSION = define(
            "accepted.metadata.loss.version",
            CONTROLLER,
            createLongRange(0, Long.MAX_VALUE),
            0L,
            "Accepts, once, that the controllers have lost metadata up to this version. Needs `accepted.metadata.loss.broker.ids`.");
    static final Setting<List<Integer>> ACCEPTED_METADATA_LOSS_BROKER_IDS = define(
            "accepted.metadata.loss.broker.ids",
            CONTROLLER,
            ValueFormat.createList("broker IDs", createIntRange(0, MAX_VALUE).parser(), brokerId -> brokerId),
            null,
            "Every broker that may hold a log, including those that only the lost metadata had. Log searches wait for all of them.");
    static final Setting<Long> ACCEPTED_UNVERIFIED_METADATA_VERSION = define(
            "accepted.unverified.metadata.version",
            BROKER,
            createLongRange(0, Long.MAX_VALUE),
            0L,
            "Lets the broker start although its stored metadata, up to this version, is over 1,023 controller terms old and cannot be verified. The rejected broker prints the value.");
    static final Setting<Integer> REPLICA_PLACEMENT_WIDTH = define(
            "replica.placement.width",
            CONTROLLER,
            createIntRange(2, 1_000),
            ControllerConfig.DEFAULT_PLACEMENT_WIDTH,
            "The number of replication peers per broker at which placement aims.");
    static final Setting<Boolean> DELETE_TOPIC_ENABLE = define(
            "delete.topic.enable",
            null,
            ValueFormat.BOOLEAN,
            true,
            "With `false`, the node refuses to delete topics. Set it on every controller to cover all brokers.");
    static final Setting<Boolean> AUTO_LEADER_REBALANCE_ENABLE = define(
            "auto.leader.rebalance.enable",
            CONTROLLER,
            ValueFormat.BOOLEAN,
            true,
            "Whether leadership returns to the preferred replicas automatically.");
    static final Setting<BalancerMode> BALANCER_MODE = define(
            "balancer.mode",
            CONTROLLER,
            ValueFormat.createChoice(List.of(BalancerMode.values()), ""),
            BalancerConfig.DEFAULT.mode(),
            "What moves without a request: nothing, the leaders of busy brokers, or replicas too.");
    static final Setting<Integer> BALANCER_INTERVAL_MS = define(
            "balancer.interval.ms",
            CONTROLLER,
            createIntRange(200, 600_000),
            BalancerConfig.DEFAULT.intervalMs(),
            "The time between load reports and between plans. Load is a mean over 30 intervals.");
    static final Setting<Boolean> SUBSTITUTE_ENABLE = define(
            "substitute.enable",
            CONTROLLER,
            ValueFormat.BOOLEAN,
            SubstituteConfig.DEFAULT.enabled(),
            "Whether a replica that is down, failed, degraded or stopping gets a substitute on another broker.");
    static final Setting<Integer> SUBSTITUTE_RETURN_DELAY_MS = define(
            "substitute.return.delay.ms",
            CONTROLLER,
            createIntRange(0, 3_600_000),
            SubstituteConfig.DEFAULT.returnDelayMs(),
            "How long a recovered replica stays healthy before it displaces its substitute. A restarted broker waits a tenth of this.");
    static final Setting<Integer> SUBSTITUTE_GRACE_PERIOD_MS = define(
            "substitute.grace.period.ms",
            CONTROLLER,
            createIntRange(1_000, MAX_VALUE),
            SubstituteConfig.DEFAULT.gracePeriodMs(),
            "The outage after which a replica is copied to another broker and replaced permanently.");

    static final Setting<Integer> LOG_RETENTION_MINUTES = define(
            "log.retention.minutes",
            BROKER,
            createIntRange(-1, MAX_VALUE),
            null,
            "Applies if `log.retention.ms` is not set.");
    static final Setting<Integer> LOG_RETENTION_HOURS = define(
            "log.retention.hours",
            BROKER,
            createIntRange(-1, MAX_VALUE),
            null,
            "Applies if neither `log.retention.ms` nor `log.retention.minutes` is set.");
    static final Setting<Integer> LOG_ROLL_HOURS = define(
            "log.roll.hours", BROKER, createIntRange(1, MAX_VALUE), null, "Applies if `log.roll.ms` is not set.");

    static {
        for (TopicSetting setting : TopicSetting.listWithBrokerDefault()) {
            define(
                    setting.getBrokerSettingName(),
                    BROKER,
                    new ValueFormat<>(setting.describeValidValues(), setting::normalizeValue),
                    setting.getDefaultValue(),
                    "The default of the topic setting `" + setting.getName() + "`. " + setting.getDocumentation());
        }
        RemoteStoreSettings.getAllSettings().forEach(Settings::addSetting);
        SecuritySettings.getAllSettings().forEach(Settings::addSetting);
    }

    private Settings() {}

    /** Returns the settings in the order of their definition. */
    static Collection<Setting<?>> getAllSettings() {
        return Collections.unmodifiableCollection(SETTINGS_BY_NAME.values());
    }

    static @Nullable Setting<?> findSetting(String name) {
        return SETTINGS_BY_NAME.get(name);
    }

    private static <T> Setting<T> defineRequired(String name, ValueFormat<T> format, String documentation) {
        return addSetting(new Setting<>(name, null, format, true, null, documentation));
    }

    private static <T> Setting<T> define(
            String name,
            @Nullable Role role,
            ValueFormat<T> format,
            @Nullable Object defaultValue,
            String documentation) {
        String defaultText = defaultValue == null ? null : defaultValue.toString();
        return addSetting(new Setting<>(name, role, format, false, defaultText, documentation));
    }

    private static <T> Setting<T> addSetting(Setting<T> setting) {
        SETTINGS_BY_NAME.put(setting.name(), setting);
        return setting;
    }
}
