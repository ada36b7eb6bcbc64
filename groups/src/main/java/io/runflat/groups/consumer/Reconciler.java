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
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves one member toward its target. It first gives up the partitions that the target lacks, and keeps its epoch until
 * it has reported that. Only then does it get the target's free partitions.
 *
 * <p>A client that is still taking over a partition reports that it does not own it. So a revocation starts only after
 * a report that includes the partition.
 *
 * @param isFree whether a partition has no owner
 * @param isSubscribed whether the member can be expected to report a partition that it gets
 * @param nextEpoch returns a value above every epoch of the group
 */
record Reconciler(Predicate<PartitionId> isFree, Predicate<PartitionId> isSubscribed, IntSupplier nextEpoch) {
    /**
     * Returns a member that equals {@code member} if nothing can change yet.
     *
     * @param reportedPartitions null if the request reports nothing
     * @param target null while it is unknown
     */
    ConsumerMember reconcileMember(
            ConsumerMember member,
            int reportedEpoch,
            @Nullable Set<PartitionId> reportedPartitions,
            @Nullable Set<PartitionId> target) {
        boolean isJoining = reportedEpoch == ConsumerHeartbeat.JOIN_EPOCH;
        Set<PartitionId> owned = isJoining ? Set.of() : reportedPartitions;
        if (!hasGivenUp(owned, member.revoking())) {
            return member;
        }
        Set<PartitionId> expected =
                Objects.requireNonNullElse(target, member.assigned().keySet());
        if (!isJoining
                && member.revoking().isEmpty()
                && member.unreported().isEmpty()
                && expected.equals(member.assigned().keySet())) {
            return member;
        }
        Set<PartitionId> unreported = new TreeSet<>(isJoining ? List.of() : member.unreported());
        unreported.removeIf(id -> (owned != null && owned.contains(id)) || !isSubscribed.test(id));
        SortedMap<PartitionId, Integer> assigned = new TreeMap<>();
        SortedMap<PartitionId, Integer> revoking = new TreeMap<>();
        member.assigned()
                .forEach((id, epoch) ->
                        (expected.contains(id) || unreported.contains(id) ? assigned : revoking).put(id, epoch));
        int epoch = member.epoch();
        if (!hasGivenUp(owned, revoking)) {
            epoch = member.revoking().isEmpty() ? epoch : nextEpoch.getAsInt();
        } else {
            List<PartitionId> gained = expected.stream()
                    .filter(id -> !assigned.containsKey(id) && isFree.test(id))
                    .toList();
            if (isJoining
                    || !gained.isEmpty()
                    || !revoking.isEmpty()
                    || !member.revoking().isEmpty()) {
                epoch = nextEpoch.getAsInt();
            } else if (unreported.size() == member.unreported().size()) {
                return member;
            }
            for (PartitionId partitionId : gained) {
                assigned.put(partitionId, epoch);
            }
            revoking.clear();
            unreported.addAll(isJoining ? assigned.keySet() : gained);
        }
        // The member can miss any number of responses, so its previous epoch is the one that it has sent. A classic
        // member takes over its partitions before its next join.
        return new ConsumerMember(
                member.identity(),
                member.profile(),
                epoch,
                reportedEpoch,
                false,
                assigned,
                revoking,
                member.isClassic() ? List.of() : List.copyOf(unreported));
    }

    private static boolean hasGivenUp(@Nullable Set<PartitionId> owned, Map<PartitionId, Integer> partitions) {
        return partitions.isEmpty() || (owned != null && Collections.disjoint(owned, partitions.keySet()));
    }
}
