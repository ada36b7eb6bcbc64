package io.runflat.replication;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The broker's shards. Thread-safe. */
public interface Shards {
    List<? extends Shard> getShards();

    /**
     * The latest image. Every shard applies it before any task that is submitted to its loop after this call, but may
     * open a large number of new replicas later.
     */
    ClusterImage getImage();

    /**
     * Returns whether the broker is cut off from a cluster that has continued without it, so that its image is
     * outdated.
     */
    default boolean isIsolated() {
        return false;
    }

    /** Returns null unless the broker has no lease and is in a {@link NetworkMinority}. */
    default @Nullable NetworkMinority getMinority() {
        return null;
    }

    /** Returns whether the clients of {@code partition} must ask another broker for its leader. */
    default boolean isCutOffFrom(PartitionInfo partition) {
        NetworkMinority minority = getMinority();
        return isIsolated() || (minority != null && minority.isCutOffFrom(partition));
    }

    /**
     * Returns whether the broker holds a lease from the controller. Without one, it may miss any change of a leader.
     */
    default boolean hasLease() {
        return true;
    }

    /**
     * Returns whether the lease was granted after {@code timeNanos}, so that a later {@link #getImage} has every
     * earlier election.
     */
    default boolean hasLeaseFromAfter(long timeNanos) {
        return false;
    }

    /** Called once by the server of the client connections. */
    default void setClientInput(ClientInput input) {}

    default Shard getShard(PartitionId partitionId) {
        List<? extends Shard> shards = getShards();
        return shards.get(partitionId.getShardIndex(shards.size()));
    }
}
