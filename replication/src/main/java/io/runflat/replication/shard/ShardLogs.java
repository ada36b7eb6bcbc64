package io.runflat.replication.shard;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.QuarantineCopy;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.LogStore;
import io.runflat.storage.PartitionLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds or creates the log of each replica among the broker's data directories. */
final class ShardLogs {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLogs.class);

    private final ShardContext shard;
    private final int shardIndex;
    private final List<DataDirectory> directories;
    private final Map<PartitionId, List<PeerCopy>> verifiedCopies;
    /** The logs that are deleted once their copy is in the quarantine, unless a replica opens them first. */
    private final Map<PartitionLog, Object> copyTokens = new HashMap<>();

    /** All shards share {@code verifiedCopies}, which must be thread-safe. */
    ShardLogs(
            ShardContext shard,
            int shardIndex,
            List<DataDirectory> directories,
            Map<PartitionId, List<PeerCopy>> verifiedCopies) {
        this.verifiedCopies = verifiedCopies;
        this.shard = shard;
        this.shardIndex = shardIndex;
        this.directories = directories;
    }

    /** Returns null if the log is in a directory that did not open. Its replicas could fill the other directories. */
    @Nullable
    ReplicaState openLog(TopicInfo topic, PartitionId partitionId) {
        DirectoryId recordedId = topic.partitions().get(partitionId.index()).getDirectoryId(shard.getBrokerId());
        DataDirectory directory = findDirectoryWithLog(topic, partitionId)
                .or(() -> directories.stream()
                        .filter(candidate -> candidate.getId().equals(recordedId))
                        .findFirst())
                .or(() -> isRegistered(recordedId) ? Optional.empty() : chooseDirectory(partitionId))
                .orElse(null);
        if (directory == null) {
            LOG.warn(
                    "Replica {}-{} is offline: its directory {} is not available. Restore or replace the disk and restart the broker",
                    topic.name(),
                    partitionId.index(),
                    recordedId);
            return null;
        }
        LogStore store = directory.getLogStore(shardIndex);
        store.setPeerDelaySource(shard::getFollowerDelayNanos);
        PartitionLog log = store.findLog(partitionId);
        copyTokens.remove(log);
        return new ReplicaState(shard, directory, store, log != null ? log : store.createLog(partitionId), topic);
    }

    /** Returns the log that {@link #openLog} would open, or null if it would create one. */
    @Nullable
    ReplicaState findLog(TopicInfo topic, PartitionId partitionId) {
        return findDirectoryWithLog(topic, partitionId)
                .map(directory -> {
                    LogStore store = directory.getLogStore(shardIndex);
                    return new ReplicaState(
                            shard, directory, store, Objects.requireNonNull(store.findLog(partitionId)), topic);
                })
                .orElse(null);
    }

    private boolean isRegistered(DirectoryId directoryId) {
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        return broker != null && ReplicaCondition.hasDirectory(broker, directoryId);
    }

    /** After an accepted loss of metadata, the image does not show which data has another copy. */
    boolean retainsUnassignedLogs(ClusterImage image) {
        return image.overrides().retainsUnassignedLogs(shard.getBrokerId());
    }

    /** Records that the {@link QuarantineVerifier} has found two copies. */
    void recordVerification(PartitionId partitionId, List<PeerCopy> copies) {
        verifiedCopies.put(partitionId, copies);
    }

    boolean isVerified(ReplicaState replica) {
        return QuarantineRelease.hasVerifiedPeers(
                shard.getImage(), replica.getId(), replica.getInfo(), shard.getBrokerId(), verifiedCopies);
    }

    boolean hasQuarantinedFiles() {
        return directories.stream().anyMatch(directory -> directory.getQuarantinedFileCount() > 0);
    }

    /** The first shard acts for the whole broker. */
    void releaseQuarantinedFiles(ClusterImage image) {
        if (shardIndex == 0 && !retainsUnassignedLogs(image)) {
            List<DirectoryId> directoryIds =
                    directories.stream().map(DataDirectory::getId).toList();
            directories.forEach(
                    directory -> directory.releaseQuarantinedFiles(() -> QuarantineRelease.findUnconfirmedPartitions(
                            image, shard.getBrokerId(), directoryIds, verifiedCopies)));
        }
    }

    boolean hasDirectoryWithHealth(DirectoryHealth health) {
        return directories.stream().anyMatch(directory -> directory.getHealth() == health);
    }

    boolean hasDirectoryWithoutSpareSpace() {
        return hasDirectoryWithHealth(DirectoryHealth.FULL)
                || !directories.stream().allMatch(DataDirectory::hasSpareSpace);
    }

    List<Integer> listKnownBrokerIds() {
        return directories.stream()
                .flatMap(directory -> directory.getKnownBrokerIds().stream())
                .distinct()
                .toList();
    }

    boolean hasLog(PartitionId partitionId) {
        for (DataDirectory directory : directories) {
            if (directory.getLogStore(shardIndex).findLog(partitionId) != null) {
                return true;
            }
        }
        return false;
    }

    /** Includes the logs that no replica uses. */
    List<PartitionId> listPartitions() {
        return directories.stream()
                .flatMap(directory -> directory.getLogStore(shardIndex).getLogs().stream())
                .map(PartitionLog::getPartitionId)
                .toList();
    }

    /** Deletes the partition's log in every directory. */
    void deleteLogs(PartitionId partitionId) {
        for (DataDirectory directory : directories) {
            LogStore store = directory.getLogStore(shardIndex);
            PartitionLog log = store.findLog(partitionId);
            if (log != null) {
                deleteLog(directory, log);
            }
        }
    }

    /** A log that has not followed a forced leader may have the last copy of acknowledged records. */
    private void deleteLog(DataDirectory directory, PartitionLog log) {
        LogStore store = directory.getLogStore(shardIndex);
        PartitionInfo info = shard.getImage().findPartition(log.getPartitionId());
        if (info == null || info.forcedElectionEpoch() <= log.getEndEpoch()) {
            copyTokens.remove(log);
            store.deleteLog(log);
            return;
        }
        Object token = new Object();
        if (copyTokens.putIfAbsent(log, token) == null) {
            LOG.warn(
                    "Moving the unused log of partition {} to the quarantine of {} after a forced election",
                    log.getPartitionId(),
                    directory.getPath());
            new QuarantineCopy(
                            shard.getLoop(), directory, log, 0, () -> !token.equals(copyTokens.get(log)), isCopied -> {
                                if (copyTokens.remove(log, token) && isCopied) {
                                    store.deleteLog(log);
                                }
                            })
                    .startCopy();
        }
    }

    /**
     * Deletes the copies in directories that were temporarily absent, once the replica is in sync, complete and
     * undamaged.
     */
    void deleteObsoleteCopies(ReplicaState replica) {
        if (directories.size() == 1
                || retainsUnassignedLogs(shard.getImage())
                || !replica.getInfo().isr().contains(shard.getBrokerId())
                || !replica.isComplete()
                || replica.getLog().getDamage().findCorruptRange(0) != null
                || replica.getLog().getDamage().findLostRange(0) != null) {
            return;
        }
        for (DataDirectory directory : directories) {
            LogStore store = directory.getLogStore(shardIndex);
            PartitionLog log = store.findLog(replica.getId());
            if (log != null && !store.equals(replica.getStore())) {
                CodeProbes.recordHit("replication.obsolete_copy_deleted");
                deleteLog(directory, log);
            }
        }
    }

    /**
     * Another directory can have a copy, if one was temporarily absent or a deletion was not durable. Only the recorded
     * directory counts in a recovery election, so its copy wins, and otherwise the one with the highest position. In a
     * log search, the recorded directory may be outdated, so it only breaks a tie.
     */
    private Optional<DataDirectory> findDirectoryWithLog(TopicInfo topic, PartitionId partitionId) {
        PartitionInfo info = topic.partitions().get(partitionId.index());
        DirectoryId recordedId = info.getDirectoryId(shard.getBrokerId());
        Comparator<DataDirectory> byRecordedId =
                Comparator.comparing(directory -> directory.getId().equals(recordedId));
        Comparator<DataDirectory> byPosition = Comparator.comparing(directory -> Objects.requireNonNull(
                        directory.getLogStore(shardIndex).findLog(partitionId))
                .getEndPosition());
        return directories.stream()
                .filter(directory -> directory.getLogStore(shardIndex).findLog(partitionId) != null)
                .max(
                        info.isSearchingLogs()
                                ? byPosition.thenComparing(byRecordedId)
                                : byRecordedId.thenComparing(byPosition));
    }

    /**
     * Selects the healthiest directory, as the controller assumes, then the one in which it has reserved space, then
     * one with spare space, and then the one with the fewest logs, so a replaced disk gets about as many as it had.
     */
    private Optional<DataDirectory> chooseDirectory(PartitionId partitionId) {
        MetadataRecord.DirectoryTarget target =
                shard.getImage().placements().findDirectoryTarget(partitionId, shard.getBrokerId());
        DirectoryId targetId = target == null ? DirectoryId.NONE : target.directoryId();
        return directories.stream()
                .filter(directory -> directory.getHealth() != DirectoryHealth.FAILED)
                .min(Comparator.comparing(DataDirectory::getHealth)
                        .thenComparing(directory -> !directory.getId().equals(targetId))
                        .thenComparing(directory -> !directory.hasSpareSpace())
                        .thenComparingInt(directory ->
                                directory.getLogStore(shardIndex).getLogs().size()));
    }
}
