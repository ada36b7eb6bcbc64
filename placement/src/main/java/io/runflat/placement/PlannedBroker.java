package io.runflat.placement;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A broker in a {@link ClusterModel}. */
final class PlannedBroker {
    static final int NO_INDEX = -1;

    final BrokerInfo info;
    final int id;
    /** Equal for the brokers of one rack; {@link #NO_INDEX} without a rack. */
    final int rackIndex;

    final boolean available;
    final long maxReplicaCount;
    final List<DirectorySpace> directories;
    /** Also has the partitions that the plan has moved away since. */
    final ArrayDeque<PlannedPartition> partitions = new ArrayDeque<>();

    /** {@link #NO_INDEX} if the broker is cordoned. */
    int ringIndex = NO_INDEX;
    /** Whether the broker may receive replicas. */
    boolean destination;

    int replicaCount;

    PlannedBroker(BrokerInfo info, int rackIndex, long maxReplicaCount, LoadTracker.@Nullable BrokerSpace space) {
        this.info = info;
        this.id = info.id();
        this.rackIndex = rackIndex;
        this.available = ReplicaPlacer.isAvailable(info);
        this.maxReplicaCount = maxReplicaCount;
        this.directories = info.directories().stream()
                .map(directory -> new DirectorySpace(id, directory, space))
                .toList();
    }

    @Nullable
    DirectorySpace findDirectory(@Nullable DirectoryId directoryId) {
        for (DirectorySpace directory : directories) {
            if (directory.id.equals(directoryId)) {
                return directory;
            }
        }
        return null;
    }

    /**
     * Returns the healthiest directory that can store {@code sizeBytes}, and among those the one with the fewest
     * replicas.
     */
    @Nullable
    DirectorySpace selectDirectory(long sizeBytes, boolean isOptional) {
        DirectorySpace best = null;
        for (DirectorySpace directory : directories) {
            if (directory.canStore(sizeBytes, isOptional)
                    && (!isOptional || directory.health == DirectoryHealth.HEALTHY)
                    && (directory.isWritable() || !available)
                    && (best == null
                            || directory.health.compareTo(best.health) < 0
                            || (directory.health == best.health && directory.replicaCount < best.replicaCount))) {
                best = directory;
            }
        }
        return best;
    }

    /** Returns the partitions that the broker has after the moves that are planned so far. */
    List<PlannedPartition> listPartitions() {
        return partitions.stream()
                .filter(partition -> partition.targetReplicas.contains(id))
                .distinct()
                .toList();
    }
}
