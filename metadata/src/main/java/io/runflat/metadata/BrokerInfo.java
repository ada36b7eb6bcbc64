package io.runflat.metadata;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The current incarnation of a broker.
 *
 * @param epoch increases with every registration
 * @param listeners advertised endpoints by listener name
 * @param internalEndpoint where peers reach the broker's transport
 */
public record BrokerInfo(
        int id,
        long epoch,
        @Nullable String rack,
        Map<String, Endpoint> listeners,
        Endpoint internalEndpoint,
        int shardCount,
        List<Directory> directories,
        boolean fenced,
        boolean shuttingDown,
        @Nullable Impairment impairment) {

    /** Creates a broker without an impairment. */
    public BrokerInfo(
            int id,
            long epoch,
            @Nullable String rack,
            Map<String, Endpoint> listeners,
            Endpoint internalEndpoint,
            int shardCount,
            List<Directory> directories,
            boolean fenced,
            boolean shuttingDown) {
        this(id, epoch, rack, listeners, internalEndpoint, shardCount, directories, fenced, shuttingDown, null);
    }

    /**
     * @param witnessSequence a WAL sequence number that the directory has reported durable
     * @param damagedPartitions the replicas that have corrupt or lost ranges, or null if there is none
     */
    public record Directory(
            DirectoryId id,
            DirectoryHealth health,
            long witnessSequence,
            @Nullable List<PartitionId> damagedPartitions) {}

    /** Returns whether the broker last reported that it cannot read some committed records of the partition. */
    public boolean hasDamagedReplica(PartitionId partitionId) {
        return directories.stream()
                .map(Directory::damagedPartitions)
                .anyMatch(damaged -> damaged != null && damaged.contains(partitionId));
    }

    /** Returns whether the broker is demoted only from its leaderships. */
    public boolean isSlow() {
        return impairment == Impairment.SLOW_NETWORK || impairment == Impairment.SLOW_PROCESS;
    }

    /** Returns whether a replica in {@code directoryId} should get leaderships, readers and new data. */
    public boolean isHealthy(DirectoryId directoryId) {
        return !fenced
                && !shuttingDown
                && impairment == null
                && getDirectoryHealth(directoryId) == DirectoryHealth.HEALTHY;
    }

    /** Returns whether a replica in {@code directoryId} can store new records, however slowly. */
    public boolean isWritable(DirectoryId directoryId) {
        DirectoryHealth health = getDirectoryHealth(directoryId);
        return !fenced && (health == DirectoryHealth.HEALTHY || health == DirectoryHealth.DEGRADED);
    }

    public boolean hasFailedDirectory() {
        return directories.stream().anyMatch(directory -> directory.health() == DirectoryHealth.FAILED);
    }

    /** A directory that the broker did not register counts as failed. */
    public DirectoryHealth getDirectoryHealth(DirectoryId directoryId) {
        Directory directory = findDirectory(directoryId);
        return directory == null ? DirectoryHealth.FAILED : directory.health();
    }

    public @Nullable Directory findDirectory(DirectoryId directoryId) {
        for (int index = 0; index < directories.size(); index++) {
            if (directories.get(index).id().value() == directoryId.value()) {
                return directories.get(index);
            }
        }
        return null;
    }
}
