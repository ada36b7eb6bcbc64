package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A member of the consumer group protocol. This type is part of the stored format.
 *
 * @param epoch rises when the member joins, gains a partition or completes a revocation
 * @param previousEpoch the epoch that the member has if it missed the response with {@code epoch}
 * @param hasLeft whether a static member has left, and keeps its partitions for a successor
 * @param assigned the partitions that the member may read, each with the epoch of its assignment
 * @param revoking likewise, the partitions that it still owns and must give up
 * @param unreported the assigned partitions that it has not yet reported as owned
 */
public record ConsumerMember(
        MemberIdentity identity,
        Profile profile,
        int epoch,
        int previousEpoch,
        boolean hasLeft,
        SortedMap<PartitionId, Integer> assigned,
        SortedMap<PartitionId, Integer> revoking,
        List<PartitionId> unreported) {
    /**
     * What the member declares about itself.
     *
     * @param assignorName its preference
     * @param classic null unless it speaks the classic protocol
     */
    public record Profile(
            String clientId,
            String clientHost,
            @Nullable String rackId,
            int rebalanceTimeoutMs,
            @Nullable String assignorName,
            @Nullable MemberProfile classic) {
        public static Profile createClassic(MemberProfile classic) {
            return new Profile(
                    classic.clientId(), classic.clientHost(), null, classic.rebalanceTimeoutMs(), null, classic);
        }
    }

    public static ConsumerMember createUnassigned(MemberIdentity identity, Profile profile) {
        return new ConsumerMember(
                identity, profile, 0, 0, false, Collections.emptySortedMap(), Collections.emptySortedMap(), List.of());
    }

    public boolean isClassic() {
        return profile.classic() != null;
    }

    public ConsumerMember withEpoch(int newEpoch) {
        return new ConsumerMember(identity, profile, newEpoch, previousEpoch, hasLeft, assigned, revoking, unreported);
    }

    public ConsumerMember withIdentity(MemberIdentity newIdentity) {
        return new ConsumerMember(newIdentity, profile, epoch, previousEpoch, hasLeft, assigned, revoking, unreported);
    }

    public ConsumerMember withProfile(Profile newProfile) {
        return new ConsumerMember(identity, newProfile, epoch, previousEpoch, hasLeft, assigned, revoking, unreported);
    }

    public Set<PartitionId> listOwnedPartitions() {
        Set<PartitionId> partitionIds = new TreeSet<>(assigned.keySet());
        partitionIds.addAll(revoking.keySet());
        return partitionIds;
    }

    /** Returns whether the member has owned the partition without interruption since {@code memberEpoch}. */
    public boolean hasOwnedSince(PartitionId partitionId, int memberEpoch) {
        return assigned.getOrDefault(partitionId, revoking.getOrDefault(partitionId, Integer.MAX_VALUE)) <= memberEpoch;
    }
}
