package io.runflat.replication.protocol;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;

/**
 * A follower's request for the log after {@code end}.
 *
 * @param streamId increases with every subscription of one follower shard and incarnation
 */
public record Subscription(
        long streamId,
        PartitionId partitionId,
        int leaderEpoch,
        int brokerId,
        long brokerEpoch,
        DirectoryId directoryId,
        LogPosition end) {}
