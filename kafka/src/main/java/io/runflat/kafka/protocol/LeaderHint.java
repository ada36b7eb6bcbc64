package io.runflat.kafka.protocol;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Shards;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Lets a client move to the current leader without a Metadata request or a retry backoff. */
public record LeaderHint(BrokerAddress leader, int leaderEpoch) {
    /** Returns null unless {@code errorCode} carries hints. */
    public static @Nullable LeaderHint findHint(
            Shards shards, @Nullable PartitionId partitionId, short errorCode, String listenerName) {
        boolean carriesHint =
                errorCode == Errors.NOT_LEADER_OR_FOLLOWER.code() || errorCode == Errors.FENCED_LEADER_EPOCH.code();
        return partitionId != null && carriesHint ? findHint(shards, partitionId, listenerName) : null;
    }

    /**
     * Returns null unless the partition has a leader that the client can reach. A cut-off broker gives no hint:
     * librdkafka would accept the outdated leader and skip its Metadata request.
     */
    public static @Nullable LeaderHint findHint(Shards shards, PartitionId partitionId, String listenerName) {
        ClusterImage image = shards.getImage();
        PartitionInfo info = image.findPartition(partitionId);
        if (info == null || shards.isCutOffFrom(info)) {
            return null;
        }
        BrokerAddress leader = BrokerAddress.findLiveBroker(image, info.leader(), listenerName);
        return leader == null ? null : new LeaderHint(leader, info.leaderEpoch());
    }
}
