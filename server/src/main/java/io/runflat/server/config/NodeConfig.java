package io.runflat.server.config;

import io.runflat.common.Endpoint;
import io.runflat.controller.ControllerConfig;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.TransactionConfig;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.lifecycle.BrokerIdentity;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.security.AclSet;
import io.runflat.objectstore.BlockingObjectStore;
import io.runflat.replication.shard.ReplicaManager;
import io.runflat.server.node.BrokerNodeConfig;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.remote.RemoteConfig;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's validated settings, from which the configuration of each module is created. Immutable. */
public final class NodeConfig {
    /** A producer takes at most 256 bytes in a log, so the limit of producers stands for a quarter of the heap. */
    private static final int HEAP_BYTES_PER_PRODUCER = 1024;

    private static final int MAX_DEFAULT_SHARD_COUNT = 8;

    private final SettingValues values;
    private final long memoryBytesPerDirectory;
    private final SortedMap<Integer, Endpoint> voters;
    private final Listeners listeners;
    private final NodeSecurity security;
    private final ConnectionBudget connectionBudget;
    private final @Nullable BlockingObjectStore objectStore;

    private NodeConfig(SettingValues values, Machine machine, Consumer<String> warningHandler) {
        this.values = values;
        memoryBytesPerDirectory = machine.memoryBytes() / getDirectories().size();
        voters = Listeners.toMap(values.getValue(Settings.CONTROLLER_QUORUM_VOTERS));
        if (new HashSet<>(voters.values()).size() < voters.size()) {
            throw values.createConflict(Settings.CONTROLLER_QUORUM_VOTERS, "two controllers have the same address");
        }
        listeners = getRole() == Role.BROKER ? validateBroker(machine) : validateController();
        objectStore = getRole() == Role.BROKER ? RemoteStoreSettings.createStore(values) : null;
        connectionBudget = new ConnectionBudget(machine);
        values.deriveDefault(SecuritySettings.MAX_CONNECTIONS, connectionBudget.getDefaultClientCount());
        if (getRole() == Role.BROKER) {
            int connectionCount =
                    Math.min(values.getValue(SecuritySettings.MAX_CONNECTIONS), connectionBudget.getMaxClientCount());
            new MemoryPlan(values, machine, connectionCount).deriveDefaults(warningHandler);
        }
        security = new NodeSecurity(values, listeners, getRole(), connectionBudget, warningHandler);
        int metricsPort = findMetricsEndpoint().map(Endpoint::port).orElse(-1);
        if (listeners.bound().values().stream().anyMatch(endpoint -> endpoint.port() == metricsPort)) {
            throw values.createConflict(Settings.METRICS_LISTENER, "port " + metricsPort + " is also in listeners");
        }
    }

    /** @throws ConfigException if the node cannot start with {@code entries} */
    public static NodeConfig parseEntries(
            Map<String, String> entries, Machine machine, Consumer<String> warningHandler) {
        return new NodeConfig(SettingValues.validateEntries(entries, warningHandler), machine, warningHandler);
    }

    public Role getRole() {
        return values.getValue(Settings.PROCESS_ROLES);
    }

    public int getNodeId() {
        return values.getValue(Settings.NODE_ID);
    }

    public String getClusterId() {
        return values.getValue(Settings.CLUSTER_ID);
    }

    public List<Path> getDirectories() {
        return values.getValue(Settings.LOG_DIRS);
    }

    public Listeners getListeners() {
        return listeners;
    }

    /** The limit for connections to the internal listener that have not shown their protocol. */
    public int getMaxUnidentifiedConnectionCount() {
        return connectionBudget.getMaxUnidentifiedCount();
    }

    /** The highest {@code max.connections} that the limit of open files covers. */
    public int getMaxSupportedConnectionCount() {
        return connectionBudget.getMaxClientCount();
    }

    public NodeSecurity getSecurity() {
        return security;
    }

    public Optional<Endpoint> findMetricsEndpoint() {
        return values.findValue(Settings.METRICS_LISTENER)
                .map(endpoint ->
                        endpoint.host().isEmpty() ? new Endpoint(Listeners.LOOPBACK_HOST, endpoint.port()) : endpoint);
    }

    public int getMaxMetricSeriesCount() {
        return values.getValue(Settings.METRICS_MAX_SERIES);
    }

    /** Returns whether the metrics listener, which has no authentication, may show client IDs and user names. */
    public boolean exposesClientNames(AclSet acls) {
        return values.findValue(Settings.METRICS_EXPOSE_CLIENT_NAMES)
                .orElse(!getSecurity().getClientConfig().isAuthorizing(acls));
    }

    public Optional<Path> findFaultControlFile() {
        return values.findValue(Settings.FAULT_INJECTION_CONTROL_FILE);
    }

    public ControllerConfig createControllerConfig() {
        return new ControllerConfig(
                        getNodeId(),
                        getClusterId(),
                        new ConcurrentSkipListMap<>(voters),
                        values.getValue(Settings.BROKER_SESSION_TIMEOUT_MS),
                        values.getValue(Settings.RECOVERY_ELECTION_WAIT_MS),
                        values.getValue(Settings.REPLICA_PLACEMENT_WIDTH),
                        values.getValue(Settings.AUTO_LEADER_REBALANCE_ENABLE),
                        new SubstituteConfig(
                                values.getValue(Settings.SUBSTITUTE_ENABLE),
                                values.getValue(Settings.SUBSTITUTE_RETURN_DELAY_MS),
                                values.getValue(Settings.SUBSTITUTE_GRACE_PERIOD_MS)))
                .withBalancer(new BalancerConfig(
                        values.getValue(Settings.BALANCER_MODE),
                        values.getValue(Settings.BALANCER_INTERVAL_MS),
                        BalancerConfig.DEFAULT.minBrokerLoad()))
                .withTopicDeletion(values.getValue(Settings.DELETE_TOPIC_ENABLE))
                .withAcceptedLoss(
                        values.getValue(Settings.ACCEPTED_METADATA_LOSS_VERSION),
                        values.findValue(Settings.ACCEPTED_METADATA_LOSS_BROKER_IDS)
                                .orElse(List.of()));
    }

    public BrokerNodeConfig createBrokerNodeConfig() {
        BrokerIdentity identity = new BrokerIdentity(
                getNodeId(),
                getClusterId(),
                values.findValue(Settings.BROKER_RACK).orElse(null),
                listeners.advertised(),
                listeners.getInternalEndpoint(),
                values.getValue(Settings.SHARD_COUNT),
                Runtime.getRuntime().maxMemory(),
                createTopicDefaults().settings(),
                values.getValue(Settings.ACCEPTED_UNVERIFIED_METADATA_VERSION),
                values.findValue(SecuritySettings.BOOTSTRAP_USER).orElse(null));
        return new BrokerNodeConfig(
                identity,
                voters,
                createGroupConfig(),
                createTopicDefaults(),
                ReplicaManager.DEFAULT_MAX_CATCH_UP_BYTES);
    }

    public Optional<BlockingObjectStore> findObjectStore() {
        return Optional.ofNullable(objectStore);
    }

    public RemoteConfig createRemoteConfig() {
        return RemoteConfig.create(values.getValue(RemoteStoreSettings.MEMORY_BYTES));
    }

    public StorageConfig createStorageConfig(long volumeBytes) {
        StorageConfig defaults = StorageConfig.createDefault(memoryBytesPerDirectory, volumeBytes);
        StorageConfig.Timing timing = defaults.timing();
        Optional<Long> scrubRate = values.findValue(Settings.STORAGE_SCRUB_BYTES_PER_SECOND);
        return defaults.withMemoryBudget(values.getValue(Settings.STORAGE_MEMORY_BYTES))
                .withRetainedProducerCount(values.getValue(Settings.PRODUCER_ID_RETENTION_COUNT))
                .withMaxProducerCount(Runtime.getRuntime().maxMemory()
                        / HEAP_BYTES_PER_PRODUCER
                        / getDirectories().size())
                .withScrub(new StorageConfig.Scrub(
                        scrubRate.orElse(defaults.scrub().bytesPerSecond()),
                        values.getValue(Settings.STORAGE_SCRUB_INTERVAL_MS),
                        scrubRate.isEmpty()))
                .withTiming(new StorageConfig.Timing(
                        timing.tickMs(),
                        timing.retentionCheckMs(),
                        timing.idleFlushMs(),
                        timing.stallTimeoutMs(),
                        timing.healthyPeriodMs(),
                        values.getValue(Settings.PRODUCER_ID_EXPIRATION_MS)));
    }

    public KafkaServerConfig createKafkaServerConfig() {
        return new KafkaServerConfig(
                getNodeId(),
                getClusterId(),
                values.getValue(Settings.AUTO_CREATE_TOPICS_ENABLE),
                createTopicDefaults(),
                values.getValue(Settings.SOCKET_REQUEST_MAX_BYTES),
                values.getValue(Settings.CONNECTIONS_MAX_IDLE_MS),
                values.getValue(Settings.QUEUED_MAX_REQUEST_BYTES),
                values.getValue(Settings.QUEUED_MAX_RESPONSE_BYTES),
                values.describeBrokerSettings(),
                security.getClientConfig());
    }

    /**
     * Returns a warning for each topic default that changes, rejects or deletes records that MirrorMaker copies here.
     */
    public List<String> listMirrorWarnings() {
        Map<String, String> defaults = createTopicDefaults().settings();
        Map<TopicSetting, String> effects = new EnumMap<>(Map.of(
                TopicSetting.MESSAGE_TIMESTAMP_TYPE, "replaces the timestamps of",
                TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS, "can reject",
                TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS, "can reject",
                TopicSetting.RETENTION_BYTES, "can delete"));
        effects.keySet().removeIf(setting -> setting.getValueOrDefault(defaults).equals(setting.getDefaultValue()));
        return effects.entrySet().stream()
                .map(effect ->
                        "%s %s records that MirrorMaker copies here; leave it unset while a topic is being copied"
                                .formatted(effect.getKey().getBrokerSettingName(), effect.getValue()))
                .toList();
    }

    private TopicDefaults createTopicDefaults() {
        SortedMap<String, String> topicSettings = new TreeMap<>();
        for (TopicSetting setting : TopicSetting.listWithBrokerDefault()) {
            values.findExplicitText(setting.getBrokerSettingName())
                    .ifPresent(text -> topicSettings.put(setting.getName(), setting.normalizeValue(text)));
        }
        return new TopicDefaults(
                values.getValue(Settings.NUM_PARTITIONS),
                values.getValue(Settings.DEFAULT_REPLICATION_FACTOR),
                topicSettings);
    }

    private GroupConfig createGroupConfig() {
        return new GroupConfig(
                values.getValue(Settings.OFFSETS_TOPIC_NUM_PARTITIONS),
                values.getValue(Settings.OFFSETS_TOPIC_REPLICATION_FACTOR),
                TimeUnit.MINUTES.toMillis(values.getValue(Settings.OFFSETS_RETENTION_MINUTES)),
                values.getValue(Settings.OFFSETS_RETENTION_CHECK_INTERVAL_MS),
                values.getValue(Settings.OFFSETS_COMMIT_TIMEOUT_MS),
                values.getValue(Settings.OFFSET_METADATA_MAX_BYTES),
                values.getValue(Settings.GROUP_INITIAL_REBALANCE_DELAY_MS),
                values.getValue(Settings.GROUP_MIN_SESSION_TIMEOUT_MS),
                values.getValue(Settings.GROUP_MAX_SESSION_TIMEOUT_MS),
                values.getValue(Settings.GROUP_CONSUMER_SESSION_TIMEOUT_MS),
                values.getValue(Settings.GROUP_CONSUMER_HEARTBEAT_INTERVAL_MS),
                values.getValue(Settings.GROUP_MAX_SIZE),
                values.getValue(Settings.GROUP_MEMORY_BYTES),
                values.getValue(Settings.OFFSETS_SNAPSHOT_MIN_BYTES),
                new TransactionConfig(
                        values.getValue(Settings.TRANSACTION_MAX_TIMEOUT_MS),
                        values.getValue(Settings.TRANSACTIONAL_ID_EXPIRATION_MS),
                        values.getValue(Settings.TRANSACTION_MEMORY_BYTES)));
    }

    private Listeners validateController() {
        Endpoint voterEndpoint = voters.get(getNodeId());
        if (voterEndpoint == null) {
            voterEndpoint = values.findValue(Settings.ADVERTISED_LISTENERS)
                    .or(() -> values.findValue(Settings.LISTENERS))
                    .map(entries -> entries.getFirst().getValue())
                    .filter(endpoint -> !endpoint.host().isEmpty() && !voters.containsValue(endpoint))
                    .orElseThrow(
                            () -> values.createConflict(
                                    Settings.NODE_ID,
                                    "expected an ID in controller.quorum.voters " + voters.keySet()
                                            + ", or for a controller that is to be added, listeners with its own host and port"));
        }
        if (getDirectories().size() > 1) {
            throw values.createConflict(Settings.LOG_DIRS, "a controller takes one directory");
        }
        boolean hasBrokerIds =
                values.findValue(Settings.ACCEPTED_METADATA_LOSS_BROKER_IDS).isPresent();
        if (values.getValue(Settings.ACCEPTED_METADATA_LOSS_VERSION) > 0 && !hasBrokerIds) {
            throw values.createConflict(
                    Settings.ACCEPTED_METADATA_LOSS_VERSION,
                    "also set accepted.metadata.loss.broker.ids to the IDs of all brokers, or remove this setting if the loss is accepted");
        }
        for (int brokerId :
                values.findValue(Settings.ACCEPTED_METADATA_LOSS_BROKER_IDS).orElse(List.of())) {
            if (voters.containsKey(brokerId)) {
                throw values.createConflict(
                        Settings.ACCEPTED_METADATA_LOSS_BROKER_IDS, brokerId + " is the ID of a controller");
            }
        }
        return Listeners.createForController(values, voterEndpoint);
    }

    private Listeners validateBroker(Machine machine) {
        if (voters.containsKey(getNodeId())) {
            throw values.createConflict(
                    Settings.NODE_ID,
                    "a broker's ID must differ from those in controller.quorum.voters " + voters.keySet());
        }
        int consumerIntervalMs = values.getValue(Settings.GROUP_CONSUMER_HEARTBEAT_INTERVAL_MS);
        int consumerTimeoutMs = values.getValue(Settings.GROUP_CONSUMER_SESSION_TIMEOUT_MS);
        if (consumerIntervalMs >= consumerTimeoutMs) {
            throw new ConfigException("Invalid group.consumer.heartbeat.interval.ms=" + consumerIntervalMs
                    + ": it must be lower than group.consumer.session.timeout.ms=" + consumerTimeoutMs);
        }
        int minSessionTimeoutMs = values.getValue(Settings.GROUP_MIN_SESSION_TIMEOUT_MS);
        int maxSessionTimeoutMs = values.getValue(Settings.GROUP_MAX_SESSION_TIMEOUT_MS);
        if (minSessionTimeoutMs > maxSessionTimeoutMs) {
            throw new ConfigException("Invalid group.min.session.timeout.ms=" + minSessionTimeoutMs
                    + ": it exceeds group.max.session.timeout.ms=" + maxSessionTimeoutMs);
        }
        for (Path directory : getDirectories()) {
            if (getDirectories().stream().filter(directory::startsWith).count() > 1) {
                throw values.createConflict(Settings.LOG_DIRS, directory + " is inside another data directory");
            }
        }
        deriveBrokerDefaults(machine);
        return Listeners.createForBroker(values);
    }

    private void deriveBrokerDefaults(Machine machine) {
        // The disk threads and the kernel's network processing need half of the cores. But one shard on two cores has
        // no
        // capacity for a burst; see journal/decisions/latency-budget.md.
        int coreCount = machine.coreCount();
        values.deriveDefault(
                Settings.SHARD_COUNT,
                Math.clamp(Math.ceilDiv(coreCount, 2), Math.min(coreCount, 2), MAX_DEFAULT_SHARD_COUNT));
        deriveMilliseconds(TopicSetting.RETENTION_MS, Settings.LOG_RETENTION_MINUTES, TimeUnit.MINUTES);
        deriveMilliseconds(TopicSetting.RETENTION_MS, Settings.LOG_RETENTION_HOURS, TimeUnit.HOURS);
        deriveMilliseconds(TopicSetting.SEGMENT_MS, Settings.LOG_ROLL_HOURS, TimeUnit.HOURS);
    }

    /** Keeps -1, which means no limit. */
    private void deriveMilliseconds(TopicSetting target, Setting<Integer> source, TimeUnit unit) {
        values.findValue(source)
                .ifPresent(value ->
                        values.setIfAbsent(target.getBrokerSettingName(), value < 0 ? -1 : unit.toMillis(value)));
    }
}
