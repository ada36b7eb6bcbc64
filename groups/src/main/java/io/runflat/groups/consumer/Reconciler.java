package io.runflat.groups.consumer;

import io.runflat.common.PartitionId;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves one member toward its target. It first gives up the partitions that the target lacks, and keeps its epoch until
 * it has reported that. Only then does it get the target's free partitions.
 */
final class Reconciler {
    private Reconciler() {}

    /**
     * Returns a member that equals {@code member} if nothing can change yet.
     *
     * @param target null while it is unknown
     * @param nextEpoch returns a value above every epoch of the group
     */
    static ConsumerMember reconcileMember(
            ConsumerMember member,
            int reportedEpoch,
            @Nullable Set<PartitionId> reportedPartitions,
            @Nullable Set<PartitionId> target,
            Predicate<PartitionId> isFree,
            IntSupplier nextEpoch) {
        boolean isJoining = reportedEpoch == ConsumerHeartbeat.JOIN_EPOCH;
        Set<PartitionId> owned = isJoining ? Set.of() : reportedPartitions;
        if (!hasGivenUp(owned, member.revoking())) {
            return member;
        }
        Set<PartitionId> expected =
                Objects.requireNonNullElse(target, member.assigned().keySet());
        SortedMap<PartitionId, Integer> assigned = new TreeMap<>();
        SortedMap<PartitionId, Integer> revoking = new TreeMap<>();
        member.assigned().forEach((id, epoch) -> (expected.contains(id) ? assigned : revoking).put(id, epoch));
        if (!hasGivenUp(owned, revoking)) {
            int epoch = member.revoking().isEmpty() ? member.epoch() : nextEpoch.getAsInt();
            return createMember(member, reportedEpoch, epoch, assigned, revoking);
        }
        List<PartitionId> gained = expected.stream()
                .filter(id -> !assigned.containsKey(id) && isFree.test(id))
                .toList();
        if (!isJoining
                && gained.isEmpty()
                && revoking.isEmpty()
                && member.revoking().isEmpty()) {
            return member;
        }
        int epoch = nextEpoch.getAsInt();
        gained.forEach(id -> assigned.put(id, epoch));
        return createMember(member, reportedEpoch, epoch, assigned, Collections.emptySortedMap());
    }

    /** A request without {@code owned} reports nothing. */
    private static boolean hasGivenUp(@Nullable Set<PartitionId> owned, Map<PartitionId, Integer> partitions) {
        return partitions.isEmpty() || (owned != null && Collections.disjoint(owned, partitions.keySet()));
    }

    /** The member can miss any number of responses, so its previous epoch is the one that it has sent. */
    private static ConsumerMember createMember(
            ConsumerMember member,
            int reportedEpoch,
            int epoch,
            SortedMap<PartitionId, Integer> assigned,
            SortedMap<PartitionId, Integer> revoking) {
        return new ConsumerMember(member.identity(), member.profile(), epoch, reportedEpoch, false, assigned, revoking);
    }
}
