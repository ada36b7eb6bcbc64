package io.runflat.groups.consumer;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.log.StoredConsumers;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.log.SubscriptionPool;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.ConsumerProtocol;
import io.runflat.groups.model.ConsumerProtocol.ClassicSubscription;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts the members of a group between the two protocols. No partition changes its owner. */
public final class GroupConversions {
    private GroupConversions() {}

    /** {@code entries} is empty after an error. */
    public record Conversion(CoordinatorError error, List<StoredConsumers.Entry> entries) {}

    /**
     * Fails unless all members of the stable group are consumers, their assignments have no user data, and
     * {@code memory} admits both copies of the result. It stops at the first member that does not fit.
     */
    public static Conversion convertToConsumers(Membership membership, ClusterImage image, GroupMemory memory) {
        OwnedPartitions ownedPartitions = new OwnedPartitions();
        int epoch = membership.generation();
        List<ConsumerMember> assignedMembers = new ArrayList<>();
        long memberBytes = 0;
        for (StoredMember member : membership.members()) {
            Set<PartitionId> assigned = ConsumerProtocol.parseAssignment(member.assignment(), image);
            if (assigned == null || !membership.protocolType().equals(StoredGroup.CONSUMER_PROTOCOL_TYPE)) {
                return new Conversion(CoordinatorError.GROUP_ID_NOT_FOUND, List.of());
            }
            assignedMembers.add(convertMember(
                    member, epoch, claimPartitions(assigned, ownedPartitions, epoch), Collections.emptySortedMap()));
            memberBytes += HeapEstimates.estimateConsumer(assignedMembers.getLast());
            if (!memory.admitGrowth(2 * memberBytes, /* createsGroup= */ false)) {
                return new Conversion(CoordinatorError.GROUP_MAX_SIZE_REACHED, List.of());
            }
        }
        SubscriptionPool subscriptions = new SubscriptionPool();
        List<StoredConsumers.Entry> entries = new ArrayList<>();
        for (StoredMember member : membership.members()) {
            ClassicSubscription subscription =
                    ConsumerProtocol.parseSubscription(member.profile().getMetadata(membership.protocolName()), image);
            if (subscription == null) {
                return new Conversion(CoordinatorError.GROUP_ID_NOT_FOUND, List.of());
            }
            // A cooperative assignor leaves a partition unassigned until its owner has given it up and joined again.
            SortedMap<PartitionId, Integer> revoking =
                    claimPartitions(subscription.ownedPartitions(), ownedPartitions, epoch);
            entries.add(new StoredConsumers.Entry(
                    convertMember(
                            member, epoch, assignedMembers.get(entries.size()).assigned(), revoking),
                    subscriptions.addReference(new Subscription(subscription.topicNames(), "", null))));
            memberBytes += (long) HeapEstimates.PARTITION_BYTES * revoking.size();
            if (!memory.admitGrowth(2 * (memberBytes + subscriptions.getHeapBytes()), /* createsGroup= */ false)) {
                return new Conversion(CoordinatorError.GROUP_MAX_SIZE_REACHED, List.of());
            }
        }
        return new Conversion(CoordinatorError.NONE, entries);
    }

    private static ConsumerMember convertMember(
            StoredMember member,
            int epoch,
            SortedMap<PartitionId, Integer> assigned,
            SortedMap<PartitionId, Integer> revoking) {
        return new ConsumerMember(
                member.identity(),
                ConsumerMember.Profile.createClassic(member.profile()),
                epoch,
                epoch,
                false,
                assigned,
                revoking,
                List.of());
    }

    /**
     * Returns null unless all members are classic and have the group's epoch, which becomes the generation. Their
     * commits thus stay valid. Also returns null if a classic group of that size could not be stored.
     */
    static @Nullable Membership convertToClassic(String groupId, ConsumerMembers members, ClusterImage image) {
        if (!members.hasOnlyClassicMembers()
                || !members.getSessions().stream().allMatch(session -> session.member.epoch() == members.getEpoch())) {
            return null;
        }
        List<StoredMember> converted = members.getSessions().stream()
                .map(session -> new StoredMember(
                        session.member.identity(),
                        Objects.requireNonNull(session.member.profile().classic()),
                        ConsumerProtocol.encodeAssignment(
                                session.member.assigned().keySet(), image)))
                .toList();
        Membership membership = new Membership(
                groupId,
                members.getEpoch(),
                StoredGroup.CONSUMER_PROTOCOL_TYPE,
                Objects.requireNonNull(findCommonProtocol(converted.getFirst().profile(), members.getSessions())),
                "",
                converted,
                members.getRetentionStartMs(),
                null);
        return HeapEstimates.estimateMembership(membership) <= Membership.MAX_BYTES ? membership : null;
    }

    /** Returns the first protocol of {@code profile} that every classic member supports. */
    static @Nullable String findCommonProtocol(MemberProfile profile, Collection<MemberSession> sessions) {
        return profile.protocols().stream()
                .map(GroupProtocol::name)
                .filter(name -> sessions.stream()
                        .map(session -> session.member.profile().classic())
                        .filter(Objects::nonNull)
                        .allMatch(other -> other.protocols().stream()
                                .anyMatch(protocol -> protocol.name().equals(name))))
                .findFirst()
                .orElse(null);
    }

    /** Returns those of {@code partitionIds} that have no owner yet, and adds them to {@code ownedPartitions}. */
    private static SortedMap<PartitionId, Integer> claimPartitions(
            Set<PartitionId> partitionIds, OwnedPartitions ownedPartitions, int epoch) {
        SortedMap<PartitionId, Integer> claimed = new TreeMap<>();
        for (PartitionId partitionId : partitionIds) {
            if (ownedPartitions.addPartition(partitionId)) {
                claimed.put(partitionId, epoch);
            }
        }
        return claimed;
    }
}
