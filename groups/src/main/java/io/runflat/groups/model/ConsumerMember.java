package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** Every replica keeps these collections, also those that a release without their admission has stored. */
    public ConsumerMember {
        assigned = PartitionEpochs.copyEpochs(assigned);
        revoking = PartitionEpochs.copyEpochs(revoking);
        unreported = PartitionSet.copyToList(unreported);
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

    /** Removes assigned partitions that the member has not reported, and that it cannot be reading. */
    public ConsumerMember removeUnreported(Predicate<PartitionId> isRemoved) {
        List<PartitionId> removed = unreported.stream().filter(isRemoved).toList();
        if (removed.isEmpty()) {
            return this;
        }
        NavigableMap<PartitionId, Integer> kept = new TreeMap<>(assigned);
        removed.forEach(kept::remove);
        return new ConsumerMember(
                identity,
                profile,
                epoch,
                previousEpoch,
                hasLeft,
                kept,
                revoking,
                unreported.stream().filter(kept::containsKey).toList());
    }

    public PartitionSet getAssignedPartitions() {
        return PartitionSet.copyPartitions(assigned.keySet());
    }

    public Stream<PartitionId> streamOwnedPartitions() {
        return Stream.concat(assigned.keySet().stream(), revoking.keySet().stream());
    }

    public int getOwnedCount() {
        return assigned.size() + revoking.size();
    }

    public boolean ownsPartition(PartitionId partitionId) {
        return assigned.containsKey(partitionId) || revoking.containsKey(partitionId);
    }

    /** Returns whether the member has owned the partition without interruption since {@code memberEpoch}. */
    public boolean hasOwnedSince(PartitionId partitionId, int memberEpoch) {
        return assigned.getOrDefault(partitionId, revoking.getOrDefault(partitionId, Integer.MAX_VALUE)) <= memberEpoch;
    }
}
