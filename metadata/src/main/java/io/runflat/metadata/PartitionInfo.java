package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The controller's decisions about one partition.
 *
 * @param replicas broker IDs with the preferred leader first; during a reassignment, the old and the new replicas
 * @param directories parallel to {@code replicas}: where each replica was created with the partition or last admitted
 *     to the ISR, otherwise {@link DirectoryId#NONE}; {@link DirectoryId#REVOKED} after a lossy forced election
 * @param targetReplicas the replicas after the current reassignment, or empty
 * @param leaderEpoch increases when the leader changes and when a recovery election starts
 * @param partitionEpoch increases with every change
 * @param minInsyncReplicas the number of durable copies that a commit needs
 * @param recoveryMinInsyncReplicas the lowest {@code minInsyncReplicas} that a committed record may have relied on
 * @param handoverTarget the ISR member for which the leader is asked to drain, or {@link #NO_BROKER}
 * @param recovering whether replicas must report their positions for a recovery election
 * @param forcedElectionEpoch the last leader epoch that began with a forced, possibly lossy election, or -1
 * @param addingReplicas the replicas that the partition did not have before the current reassignment
 */
public record PartitionInfo(
        List<Integer> replicas,
        List<DirectoryId> directories,
        List<Integer> targetReplicas,
        List<Integer> isr,
        int leader,
        int leaderEpoch,
        int partitionEpoch,
        int minInsyncReplicas,
        int recoveryMinInsyncReplicas,
        int handoverTarget,
        boolean recovering,
        int forcedElectionEpoch,
        List<Integer> addingReplicas) {
    public static final int NO_BROKER = -1;

    /** Returns the replicas that the current reassignment drops. */
    public List<Integer> getRemovingReplicas() {
        return targetReplicas.isEmpty()
                ? List.of()
                : replicas.stream().filter(id -> !targetReplicas.contains(id)).toList();
    }

    /** Returns whether writes are refused until another replica joins the ISR. */
    public boolean lacksWritableReplicas(IntFunction<@Nullable BrokerInfo> findBroker) {
        int writableCount = 0;
        for (int brokerId : isr) {
            BrokerInfo broker = findBroker.apply(brokerId);
            writableCount += broker != null && broker.isWritable(getDirectoryId(brokerId)) ? 1 : 0;
        }
        return writableCount < minInsyncReplicas;
    }

    /** A degraded directory may join the ISR only if the alternative is to refuse writes. */
    public boolean canAdmit(BrokerInfo broker, DirectoryId directoryId, IntFunction<@Nullable BrokerInfo> findBroker) {
        return broker.isAdmissible(directoryId)
                || (broker.isWritable(directoryId) && !broker.shuttingDown() && lacksWritableReplicas(findBroker));
    }

    /** Returns whether a target replica is damaged, so that an undamaged one that is to go may have the last good copy. */
    public boolean isReassignmentAwaitingRepair(PartitionId partitionId, IntFunction<@Nullable BrokerInfo> findBroker) {
        Predicate<Integer> isDamaged = brokerId -> {
            BrokerInfo broker = findBroker.apply(brokerId);
            return broker != null && broker.hasDamagedReplica(partitionId);
        };
        return targetReplicas.stream().anyMatch(isDamaged)
                && !getRemovingReplicas().stream().allMatch(isDamaged);
    }

    public DirectoryId getDirectoryId(int brokerId) {
        int index = replicas.indexOf(brokerId);
        return index < 0 ? DirectoryId.NONE : directories.get(index);
    }
}
