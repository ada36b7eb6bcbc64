package io.runflat.controller.validation;

import static io.runflat.control.protocol.ControllerError.BROKER_NOT_AVAILABLE;
import static io.runflat.control.protocol.ControllerError.INVALID_REPLICATION_FACTOR;
import static io.runflat.control.protocol.ControllerError.INVALID_REPLICA_ASSIGNMENT;

import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.CleanupPolicy;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicNames;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.TopicState;
import io.runflat.placement.ReplicaPlacer;
import java.util.List;
import java.util.Map;

/**
 * Checks the parts of topic requests, and throws {@link RejectionException}. The limits bound entries and snapshots.
 */
public final class TopicValidation {
    static final int MAX_PARTITIONS = 500_000;
    private static final int VERSION_3_MAX_PARTITIONS = 200_000;
    static final int MAX_TOPICS = 100_000;
    public static final int MAX_TOPICS_PER_REQUEST = 10_000;
    public static final int MAX_REPLICATION_FACTOR = 16;

    private TopicValidation() {}

    public static void checkNewTopic(MetadataState state, String name) {
        String violation = TopicNames.findViolation(name);
        if (violation != null) {
            throw new RejectionException(ControllerError.INVALID_TOPIC_EXCEPTION, violation);
        }
        if (state.findTopic(name) != null) {
            throw new RejectionException(ControllerError.TOPIC_ALREADY_EXISTS, "Topic '" + name + "' already exists.");
        }
        if (state.getTopics().size() >= MAX_TOPICS) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION, "The cluster has reached its limit of " + MAX_TOPICS + " topics");
        }
    }

    public static void checkNotInternal(TopicState topic, String operation) {
        if (topic.getName().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            throw new RejectionException(
                    ControllerError.INVALID_REQUEST,
                    "Cannot " + operation + " internal topic " + topic.getName() + ": groups would lose their offsets");
        }
    }

    public static TopicConfig parseConfig(
            MetadataState state, Map<String, String> overrides, Map<String, String> brokerDefaults) {
        checkClusterVersion(state, overrides, TopicSetting.COMMIT_RULE, ClusterVersion.QUORUM_COMMIT);
        checkClusterVersion(
                state, overrides, TopicSetting.DELETION_PROTECTION_ENABLE, ClusterVersion.DELETION_PROTECTION);
        checkClusterVersion(state, overrides, TopicSetting.LOCAL_RETENTION_BYTES, ClusterVersion.TIERED_STORAGE);
        checkClusterVersion(state, overrides, TopicSetting.LOCAL_RETENTION_MS, ClusterVersion.TIERED_STORAGE);
        try {
            return TopicConfig.create(overrides, brokerDefaults);
        } catch (IllegalArgumentException e) {
            throw new RejectionException(ControllerError.INVALID_CONFIG, String.valueOf(e.getMessage()));
        }
    }

    private static void checkClusterVersion(
            MetadataState state, Map<String, String> overrides, TopicSetting setting, int minVersion) {
        if (overrides.containsKey(setting.getName()) && state.getClusterVersion() < minVersion) {
            throw new RejectionException(
                    ControllerError.INVALID_CONFIG,
                    setting.getName() + " needs cluster version " + minVersion + ", but the version is "
                            + state.getClusterVersion() + "; upgrade every node first");
        }
    }

    public static void checkDeletion(MetadataState state, TopicState topic, boolean isDeletionEnabled) {
        checkNotInternal(topic, "delete");
        if (!isDeletionEnabled) {
            throw new RejectionException(
                    state.getClusterVersion() >= ClusterVersion.DELETION_PROTECTION
                            ? ControllerError.TOPIC_DELETION_DISABLED
                            : ControllerError.POLICY_VIOLATION,
                    "Cannot delete topic " + topic.getName() + ": the active controller has delete.topic.enable=false");
        }
        if (Boolean.parseBoolean(topic.getConfig().getValue(TopicSetting.DELETION_PROTECTION_ENABLE))) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "Cannot delete topic " + topic.getName() + ": it has deletion.protection.enable=true");
        }
    }

    public static void checkTiering(MetadataState state, String topicName, TopicConfig current, TopicConfig requested) {
        String violation = null;
        if (!requested.isTiered()) {
            violation = current.isTiered()
                    ? "remote.storage.enable cannot be turned off: the older records of " + topicName
                            + " may be only in the object store"
                    : null;
        } else if (topicName.equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            violation = "Cannot set remote.storage.enable=true for internal topic " + topicName;
        } else if (requested.isCompacted()) {
            violation = "remote.storage.enable=true cannot be combined with cleanup.policy=compact";
        } else if (state.getRemoteStorage().storeId() == null) {
            violation =
                    "remote.storage.enable=true needs an object store, but no broker has reached one. Set remote.storage.url on every broker, and check their logs for errors";
        }
        if (violation != null) {
            throw new RejectionException(ControllerError.INVALID_CONFIG, violation);
        }
    }

    public static void checkCompaction(String topicName, TopicConfig config) {
        if (config.isCompacted() && topicName.equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            throw new RejectionException(
                    ControllerError.INVALID_CONFIG,
                    "Cannot compact internal topic " + topicName + ": its coordinators trim it");
        }
        CleanupPolicy policy = config.getCleanupPolicy();
        if (policy.minLagMs() > policy.maxLagMs()) {
            throw new RejectionException(
                    ControllerError.INVALID_CONFIG,
                    "min.compaction.lag.ms=" + policy.minLagMs() + " exceeds max.compaction.lag.ms="
                            + policy.maxLagMs());
        }
    }

    public static void checkAddedPartitionCount(MetadataState state, int addedCount) {
        if (addedCount < 1) {
            throw new RejectionException(
                    ControllerError.INVALID_PARTITIONS,
                    "The partition count is " + addedCount + "; expected at least 1");
        }
        int maxCount =
                state.getClusterVersion() >= ClusterVersion.LARGE_CLUSTERS ? MAX_PARTITIONS : VERSION_3_MAX_PARTITIONS;
        if (addedCount > maxCount - state.getPartitionCount()) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "Cannot add " + addedCount + " partitions: the cluster has " + state.getPartitionCount()
                            + " of at most " + maxCount);
        }
    }

    public static void checkReplicationFactor(MetadataState state, int replicationFactor) {
        if (replicationFactor < 1 || replicationFactor > MAX_REPLICATION_FACTOR) {
            throw new RejectionException(
                    INVALID_REPLICATION_FACTOR,
                    "The replication factor is " + replicationFactor + "; expected 1 to " + MAX_REPLICATION_FACTOR);
        }
        List<BrokerInfo> brokers = ReplicaPlacer.getUncordonedBrokers(state);
        if (replicationFactor > brokers.size()) {
            throw new RejectionException(
                    INVALID_REPLICATION_FACTOR,
                    "The replication factor is " + replicationFactor + ", but the number of registered brokers is "
                            + brokers.size()
                            + (brokers.size() < state.getBrokers().size() ? " without those that are cordoned" : ""));
        }
        if (brokers.stream().noneMatch(ReplicaPlacer::isAvailable)) {
            throw new RejectionException(
                    BROKER_NOT_AVAILABLE, "No registered broker is unfenced and has a healthy directory");
        }
    }

    public static void checkAssignments(MetadataState state, List<List<Integer>> assignments, int replicationFactor) {
        for (List<Integer> replicas : assignments) {
            checkReplicas(state, replicas, List.of());
            if (replicas.size() != replicationFactor) {
                throw new RejectionException(
                        INVALID_REPLICA_ASSIGNMENT,
                        "Assignment " + replicas + " does not have the topic's replication factor "
                                + replicationFactor);
            }
            if (replicas.stream().map(state::getBroker).noneMatch(ReplicaPlacer::isAvailable)) {
                throw new RejectionException(
                        BROKER_NOT_AVAILABLE,
                        "No broker of assignment " + replicas + " is unfenced and has a healthy directory");
            }
        }
    }

    /** A cordoned broker may keep a replica that is among {@code currentReplicas}. */
    public static void checkReplicas(MetadataState state, List<Integer> replicas, List<Integer> currentReplicas) {
        if (replicas.isEmpty() || replicas.size() > MAX_REPLICATION_FACTOR) {
            throw new RejectionException(
                    INVALID_REPLICA_ASSIGNMENT,
                    "An assignment has " + replicas.size() + " replicas; expected 1 to " + MAX_REPLICATION_FACTOR);
        }
        if (replicas.stream().distinct().count() != replicas.size()) {
            throw new RejectionException(INVALID_REPLICA_ASSIGNMENT, "Assignment " + replicas + " repeats a broker");
        }
        for (int brokerId : replicas) {
            if (state.findBroker(brokerId) == null) {
                throw new RejectionException(
                        INVALID_REPLICA_ASSIGNMENT,
                        "Assignment " + replicas + " names broker " + brokerId + ", which is not registered");
            }
            if (state.getBrokerOverrides().isCordoned(brokerId) && !currentReplicas.contains(brokerId)) {
                throw new RejectionException(
                        INVALID_REPLICA_ASSIGNMENT,
                        "Assignment " + replicas + " names broker " + brokerId + ", which is cordoned");
            }
        }
    }
}
