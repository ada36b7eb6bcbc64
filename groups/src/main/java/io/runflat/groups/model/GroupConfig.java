package io.runflat.groups.model;

/**
 * The broker's settings for consumer groups, and for the transactions that share their coordinators.
 *
 * @param offsetsTopicPartitionCount {@code offsets.topic.num.partitions}
 * @param offsetsTopicReplicationFactor {@code offsets.topic.replication.factor}
 * @param offsetsRetentionMs {@code offsets.retention.minutes}, in milliseconds
 * @param retentionCheckIntervalMs {@code offsets.retention.check.interval.ms}
 * @param commitTimeoutMs {@code offsets.commit.timeout.ms}: the timeout of each append to the offsets topic
 * @param maxOffsetMetadataBytes {@code offset.metadata.max.bytes}
 * @param initialRebalanceDelayMs {@code group.initial.rebalance.delay.ms}
 * @param minSessionTimeoutMs {@code group.min.session.timeout.ms}
 * @param maxSessionTimeoutMs {@code group.max.session.timeout.ms}
 * @param consumerSessionTimeoutMs {@code group.consumer.session.timeout.ms}
 * @param consumerHeartbeatIntervalMs {@code group.consumer.heartbeat.interval.ms}
 * @param maxGroupSize {@code group.max.size}
 * @param memoryBytes {@code group.memory.bytes}
 * @param snapshotMinBytes {@code offsets.snapshot.min.bytes}: the minimum growth of a partition between two snapshots
 */
public record GroupConfig(
        int offsetsTopicPartitionCount,
        int offsetsTopicReplicationFactor,
        long offsetsRetentionMs,
        long retentionCheckIntervalMs,
        int commitTimeoutMs,
        int maxOffsetMetadataBytes,
        int initialRebalanceDelayMs,
        int minSessionTimeoutMs,
        int maxSessionTimeoutMs,
        int consumerSessionTimeoutMs,
        int consumerHeartbeatIntervalMs,
        int maxGroupSize,
        long memoryBytes,
        long snapshotMinBytes,
        TransactionConfig transactions) {
    public static final GroupConfig DEFAULTS = new GroupConfig(
            50,
            3,
            7 * 24 * 3_600_000L,
            600_000,
            5_000,
            4_096,
            0,
            6_000,
            1_800_000,
            45_000,
            1_000,
            Integer.MAX_VALUE,
            256 << 20,
            4 << 20,
            TransactionConfig.DEFAULTS);
}
