package io.runflat.replication.shard;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which partitions may have their last copy among the files that a directory's recovery could not use. */
final class QuarantineRelease {
    /** This many verified peers count in place of a complete local replica. */
    static final int REQUIRED_PEER_COUNT = 2;

    private QuarantineRelease() {}

    /** {@code verifiedCopies} are the results of the {@link QuarantineVerifier}. */
    static Set<PartitionId> findUnconfirmedPartitions(
            ClusterImage image,
            int brokerId,
            List<DirectoryId> directoryIds,
            Map<PartitionId, List<PeerCopy>> verifiedCopies) {
        Set<PartitionId> unconfirmed = new HashSet<>();
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionInfo info = topic.partitions().get(index);
                PartitionId partitionId = new PartitionId(topic.id(), index);
                // The files may also be of a partition that has left this broker.
                boolean isConfirmed = info.forcedElectionEpoch() < 0
                        && isWhole(image, partitionId, info, info.leader())
                        && (!info.replicas().contains(brokerId)
                                || hasVerifiedPeers(image, partitionId, info, brokerId, verifiedCopies)
                                || (isReadmitted(info, brokerId, directoryIds)
                                        && isWhole(image, partitionId, info, brokerId)));
                if (!isConfirmed) {
                    unconfirmed.add(partitionId);
                }
            }
        }
        return unconfirmed;
    }

    /**
     * A damaged directory has a new ID, so an admission with it shows that a leader was running after the damage. The
     * ISR alone does not: its members may have crashed with the same damage and not be fenced yet.
     */
    private static boolean isReadmitted(PartitionInfo info, int brokerId, List<DirectoryId> directoryIds) {
        return info.isr().contains(brokerId) && directoryIds.contains(info.getDirectoryId(brokerId));
    }

    /** A peer that has replaced a verified one, or was rebuilt, may have copied nothing that was verified. */
    static boolean hasVerifiedPeers(
            ClusterImage image,
            PartitionId partitionId,
            PartitionInfo info,
            int brokerId,
            Map<PartitionId, List<PeerCopy>> verifiedCopies) {
        List<PeerCopy> copies = verifiedCopies.get(partitionId);
        return copies != null
                && listWholePeers(image, partitionId, info, brokerId).containsAll(copies);
    }

    /** Returns the other ISR members that are complete and undamaged. */
    static List<PeerCopy> listWholePeers(
            ClusterImage image, PartitionId partitionId, PartitionInfo info, int brokerId) {
        return info.isr().stream()
                .filter(id -> id != brokerId && isWhole(image, partitionId, info, id))
                .sorted()
                .map(id -> new PeerCopy(id, info.getDirectoryId(id)))
                .toList();
    }

    private static boolean isWhole(ClusterImage image, PartitionId partitionId, PartitionInfo info, int brokerId) {
        BrokerInfo broker = image.brokers().get(brokerId);
        return broker != null && info.isComplete(brokerId) && !broker.hasDamagedReplica(partitionId);
    }
}
