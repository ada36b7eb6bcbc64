package io.runflat.metadata;

import static io.runflat.metadata.ListInterner.internList;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's decisions about one partition.
 *
 * <p>Each assigned replica has a <em>slot</em>, which is named by its broker ID and which its substitutes share. At
 * most one follower of a slot is in the ISR. A follower in the leader's slot and the leader count as one copy, so the
 * required copies of a committed record are in distinct slots.
 *
 * @param replicas every broker that hosts a log: the assigned replicas with the preferred leader first, then the
 *     substitutes. During a reassignment, the old and the new replicas are assigned.
 * @param directories parallel to {@code replicas}: where each replica was created with the partition or last admitted
 *     to the ISR, otherwise {@link DirectoryId#NONE}; {@link DirectoryId#REVOKED} after a lossy forced election
 * @param targetReplicas the replicas after the current reassignment, or empty
 * @param leaderEpoch increases when the leader changes and when {@code recovering} becomes true
 * @param partitionEpoch increases with every change, except one of {@code deletedPrefixes} alone
 * @param minInsyncReplicas the number of durable copies that a commit needs
 * @param recoveryMinInsyncReplicas the lowest {@code minInsyncReplicas} that a committed record may have relied on
 * @param handoverTarget the ISR member for which the leader is asked to drain, or {@link #NO_BROKER}
 * @param recovering whether replicas must report their positions for an election
 * @param forcedElectionEpoch the last leader epoch that began with a forced, possibly lossy election, or -1; the next
 *     one during a {@linkplain #isSearchingLogs log search}
 * @param addingReplicas the replicas that the partition did not have before the current reassignment
 * @param substitutes a slot has at most one temporary and one permanent one; null only in metadata of cluster version 1
 * @param incompleteReplicas the replicas that last reported absent ranges; null only in metadata of cluster version 1
 * @param supersededReplicas the replicas outside the ISR without which {@code minInsyncReplicas} replicas are durable
 *     up to the high watermark, even if they have absent ranges; null only in metadata of cluster versions 1 and 2
 * @param deletedPrefixes null only in metadata before cluster version 4
 * @param commitRule null only in metadata before cluster version 4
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
        List<Integer> addingReplicas,
        @Nullable List<Substitute> substitutes,
        @Nullable List<Integer> incompleteReplicas,
        @Nullable List<Integer> supersededReplicas,
        @Nullable DeletedPrefixes deletedPrefixes,
        @Nullable CommitRule commitRule) {
    public static final int NO_BROKER = -1;

    /** With a quorum of one, an election would have to wait for the failed leader. */
    public static final int MIN_QUORUM_SIZE = 2;

    public PartitionInfo {
        replicas = internList(replicas);
        directories = internList(directories);
        isr = internList(isr);
        substitutes = internList(Objects.requireNonNullElse(substitutes, List.of()));
        incompleteReplicas = internList(Objects.requireNonNullElse(incompleteReplicas, List.of()));
        supersededReplicas = internList(Objects.requireNonNullElse(supersededReplicas, List.of()));
        if (deletedPrefixes == null
                || (deletedPrefixes.positions().isEmpty()
                        && deletedPrefixes.forks().isEmpty())) {
            deletedPrefixes = DeletedPrefixes.EMPTY;
        }
        commitRule = Objects.requireNonNullElse(commitRule, CommitRule.ALL_MEMBERS);
    }

    /** Creates a partition without substitutes, whose replicas are complete. */
    public PartitionInfo(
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
        this(
                replicas,
                directories,
                targetReplicas,
                isr,
                leader,
                leaderEpoch,
                partitionEpoch,
                minInsyncReplicas,
                recoveryMinInsyncReplicas,
                handoverTarget,
                recovering,
                forcedElectionEpoch,
                addingReplicas,
                List.of(),
                List.of(),
                List.of(),
                DeletedPrefixes.EMPTY,
                CommitRule.ALL_MEMBERS);
    }

    @Override
    public CommitRule commitRule() {
        return Objects.requireNonNull(commitRule);
    }

    /** Returns whether commits and confirmations need only {@link #getRequiredCopyCount} ISR members. */
    public boolean commitsOnQuorum() {
        return commitRule == CommitRule.QUORUM;
    }

    /** Returns the number of durable copies that a commit needs under the current {@link #commitRule}. */
    public int getRequiredCopyCount() {
        return commitsOnQuorum() ? Math.max(MIN_QUORUM_SIZE, minInsyncReplicas) : minInsyncReplicas;
    }

    @Override
    public DeletedPrefixes deletedPrefixes() {
        return Objects.requireNonNull(deletedPrefixes);
    }

    /** See {@link DeletedPrefixes#withPrefix}. */
    public PartitionInfo withDeletedPrefix(LogPosition prefix) {
        return new PartitionInfo(
                replicas,
                directories,
                targetReplicas,
                isr,
                leader,
                leaderEpoch,
                partitionEpoch,
                minInsyncReplicas,
                recoveryMinInsyncReplicas,
                handoverTarget,
                recovering,
                forcedElectionEpoch,
                addingReplicas,
                substitutes,
                incompleteReplicas,
                supersededReplicas,
                deletedPrefixes().withPrefix(prefix),
                commitRule);
    }

    @Override
    public List<Substitute> substitutes() {
        return Objects.requireNonNull(substitutes);
    }

    @Override
    public List<Integer> incompleteReplicas() {
        return Objects.requireNonNull(incompleteReplicas);
    }

    @Override
    public List<Integer> supersededReplicas() {
        return Objects.requireNonNull(supersededReplicas);
    }

    /**
     * Returns whether the recovery election asks every broker for its log. It does after an accepted loss of metadata,
     * which may have removed the decisions that placed the log.
     */
    public boolean isSearchingLogs() {
        return recovering && forcedElectionEpoch > leaderEpoch;
    }

    /** Returns the admitted replicas outside the ISR that may still hold one of the required copies of a record. */
    public List<Integer> getSupersedableReplicas() {
        if (isr.size() == replicas.size()) {
            return List.of();
        }
        List<Integer> brokerIds = new ArrayList<>(1);
        for (Integer brokerId : replicas) {
            if (!isr.contains(brokerId)
                    && !getDirectoryId(brokerId).equals(DirectoryId.NONE)
                    && !supersededReplicas().contains(brokerId)) {
                brokerIds.add(brokerId);
            }
        }
        return brokerIds;
    }

    /** Returns the replicas on whose copies the committed records rely. */
    public List<Integer> getVoters() {
        List<Integer> supersedableIds = getSupersedableReplicas();
        return supersedableIds.isEmpty()
                ? isr
                : Stream.concat(isr.stream(), supersedableIds.stream()).toList();
    }

    /** Returns the lowest number of slots with which {@link CommitRule#QUORUM} may have committed a record. */
    public int getElectionQuorumSize() {
        return Math.max(MIN_QUORUM_SIZE, recoveryMinInsyncReplicas);
    }

    /** Returns whether {@code brokerIds} includes an ISR member, and a member of every quorum of the voters. */
    public boolean isElectionQuorum(List<Integer> brokerIds) {
        List<Integer> otherSlots = new ArrayList<>();
        for (Integer brokerId : getVoters()) {
            if (!brokerIds.contains(brokerId) && !otherSlots.contains(getSlot(brokerId))) {
                otherSlots.add(getSlot(brokerId));
            }
        }
        return !Collections.disjoint(brokerIds, isr) && otherSlots.size() < getElectionQuorumSize();
    }

    /** Returns whether the replies of running ISR members may end the current election. */
    public boolean isInQuorumElection() {
        return recovering && commitRule().allowsLaggingMembers() && !isr.isEmpty();
    }

    /** Returns the replicas without the substitutes. */
    public List<Integer> getAssignedReplicas() {
        return substitutes().isEmpty()
                ? replicas
                : replicas.subList(0, replicas.size() - substitutes().size());
    }

    /** Returns the assigned replicas before the current reassignment. */
    public List<Integer> getOriginalReplicas() {
        return getAssignedReplicas().stream()
                .filter(id -> !addingReplicas.contains(id))
                .toList();
    }

    public boolean isComplete(int brokerId) {
        return !incompleteReplicas().contains(brokerId);
    }

    public List<Integer> getCompleteIsr() {
        return incompleteReplicas().isEmpty()
                ? isr
                : isr.stream().filter(this::isComplete).toList();
    }

    /** Returns the ISR as users see it: the assigned replicas that hold the whole log. */
    public List<Integer> getCompleteAssignedIsr() {
        return substitutes().isEmpty()
                ? getCompleteIsr()
                : getCompleteIsr().stream().filter(id -> getSlot(id) == id).toList();
    }

    public @Nullable Substitute findSubstitute(int brokerId) {
        for (Substitute substitute : substitutes()) {
            if (substitute.brokerId() == brokerId) {
                return substitute;
            }
        }
        return null;
    }

    public @Nullable Substitute findSlotSubstitute(int slot, Substitute.Role role) {
        for (Substitute substitute : substitutes()) {
            if (substitute.originalId() == slot && substitute.role() == role) {
                return substitute;
            }
        }
        return null;
    }

    /**
     * Returns the member that is meant to stay in {@code slot}: its permanent substitute, or else the assigned replica.
     */
    public int getSlotOwner(int slot) {
        Substitute permanent = findSlotSubstitute(slot, Substitute.Role.PERMANENT);
        return permanent == null ? slot : permanent.brokerId();
    }

    public int getSlot(int brokerId) {
        Substitute substitute = findSubstitute(brokerId);
        return substitute == null ? brokerId : substitute.originalId();
    }

    public List<Integer> getSlotMembers(int slot) {
        return substitutes().isEmpty() && replicas.contains(slot)
                ? List.of(slot)
                : replicas.stream().filter(id -> getSlot(id) == slot).toList();
    }

    /** Returns the ISR member in the slot of {@code brokerId}, a follower if there is one, or {@link #NO_BROKER}. */
    public int findSlotIsrMember(int brokerId) {
        int slot = getSlot(brokerId);
        int foundId = NO_BROKER;
        for (int memberId : isr) {
            if (getSlot(memberId) == slot && (foundId == NO_BROKER || foundId == leader)) {
                foundId = memberId;
            }
        }
        return foundId;
    }

    /** Returns the follower that is in the ISR beside the leader, in the same slot, or {@link #NO_BROKER}. */
    public int findLeaderSlotFollower() {
        int memberId = substitutes().isEmpty() ? leader : findSlotIsrMember(leader);
        return memberId == leader ? NO_BROKER : memberId;
    }

    /** Counts the slots that have an ISR member. */
    public int countIsrSlots() {
        return countSlots(isr, _ -> true);
    }

    /** Counts the slots of those {@code brokerIds} that satisfy {@code condition}. Allocates nothing. */
    public int countSlots(List<Integer> brokerIds, IntPredicate condition) {
        int slotCount = 0;
        for (int index = 0; index < brokerIds.size(); index++) {
            boolean isCounted = condition.test(brokerIds.get(index));
            for (int earlier = 0; earlier < index && isCounted && !substitutes().isEmpty(); earlier++) {
                isCounted = getSlot(brokerIds.get(earlier)) != getSlot(brokerIds.get(index))
                        || !condition.test(brokerIds.get(earlier));
            }
            slotCount += isCounted ? 1 : 0;
        }
        return slotCount;
    }

    /** Returns the member of the slot of {@code brokerId} that should be in the ISR. */
    public int getPreferredMember(int brokerId) {
        int slot = getSlot(brokerId);
        Substitute temporary = findSlotSubstitute(slot, Substitute.Role.TEMPORARY);
        return temporary == null ? getSlotOwner(slot) : temporary.brokerId();
    }

    public boolean isPreferredMember(int brokerId) {
        return brokerId == getPreferredMember(brokerId);
    }

    /** Returns whether a replica outside the ISR should be admitted once it has caught up, by a swap if necessary. */
    public boolean canEnterSlot(int brokerId) {
        int occupant = findSlotIsrMember(brokerId);
        return occupant == NO_BROKER || (occupant != leader && isPreferredMember(brokerId));
    }

    /** Returns whether the replica should be admitted beside the leader, whose disk cannot fill their slot. */
    public boolean canJoinLeaderSlot(int brokerId, BrokerInfo leaderInfo, int clusterVersion) {
        return clusterVersion >= ClusterVersion.LEADER_SUBSTITUTES
                && findSlotIsrMember(brokerId) == leader
                && isPreferredMember(brokerId)
                && ReplicaCondition.evaluateReplica(leaderInfo, getDirectoryId(leader)) == ReplicaCondition.DEGRADED;
    }

    /** Returns whether the replica is meant to stay, so that copying its absent ranges is useful. */
    public boolean shouldBackfill(int brokerId) {
        return brokerId == getSlotOwner(getSlot(brokerId));
    }

    /**
     * Returns the replicas that a release drops, all of them outside the ISR: retiring substitutes, and each original
     * whose permanent substitute is a complete ISR member.
     */
    public List<Integer> getReleasableReplicas() {
        if (substitutes().isEmpty()) {
            return List.of();
        }
        List<Integer> releasable = new ArrayList<>();
        for (Substitute substitute : substitutes()) {
            int brokerId = substitute.brokerId();
            if (substitute.isRetiring() && !isr.contains(brokerId)) {
                releasable.add(brokerId);
            } else if (substitute.role() == Substitute.Role.PERMANENT
                    && isr.contains(brokerId)
                    && isComplete(brokerId)
                    && !isr.contains(substitute.originalId())) {
                releasable.add(substitute.originalId());
            }
        }
        return releasable;
    }

    /**
     * Returns whether fewer than k ISR members are complete and undamaged, so a releasable replica may have a needed
     * copy.
     */
    public boolean isReleaseAwaitingRepair(PartitionId partitionId, IntFunction<@Nullable BrokerInfo> findBroker) {
        return countSlots(getCompleteIsr(), brokerId -> !isDamaged(brokerId, partitionId, findBroker))
                < minInsyncReplicas;
    }

    /** Returns the replicas that the current reassignment drops. */
    public List<Integer> getRemovingReplicas() {
        return targetReplicas.isEmpty()
                ? List.of()
                : getAssignedReplicas().stream()
                        .filter(id -> !targetReplicas.contains(id))
                        .toList();
    }

    /**
     * Returns whether the targets can replace the old replicas: all are complete, and all are in the ISR or the absent
     * ones are {@linkplain #canCompleteWithAbsentTargets not needed}.
     */
    public boolean areTargetsReady() {
        return !targetReplicas.isEmpty()
                && (getCompleteIsr().containsAll(targetReplicas) || canCompleteWithAbsentTargets());
    }

    /**
     * Returns whether k targets, including every added one, are complete ISR members. The others were replicas before,
     * so a reassignment that keeps the replica count loses no copy by completing without them. It waits for a permanent
     * substitute of such a target, because completion would drop it.
     */
    public boolean canCompleteWithAbsentTargets() {
        return !targetReplicas.isEmpty()
                && targetReplicas.size() >= getAssignedReplicas().size() - addingReplicas.size()
                && getTargetIsr().size() >= minInsyncReplicas
                && targetReplicas.stream().allMatch(id -> isr.contains(id) ? isComplete(id) : isRetainedTarget(id));
    }

    /** Returns the targets that must be complete and undamaged before the current reassignment completes. */
    public List<Integer> getRequiredTargets() {
        return canCompleteWithAbsentTargets() ? getTargetIsr() : targetReplicas;
    }

    private boolean isRetainedTarget(int brokerId) {
        return !addingReplicas.contains(brokerId)
                && !getDirectoryId(brokerId).equals(DirectoryId.NONE)
                && getSlotOwner(brokerId) == brokerId;
    }

    /**
     * Returns whether {@code brokerId} takes precedence over {@code otherId} for the ISR. In equal conditions, a
     * complete replica that a reassignment retains precedes one that it drops, because the completion needs k targets
     * in the ISR.
     */
    public boolean hasIsrPrecedence(
            int brokerId, ReplicaCondition condition, int otherId, ReplicaCondition otherCondition) {
        if (condition != otherCondition) {
            // A degraded replica leads if only it reaches two healthy disks, and then needs both.
            return condition.isBetterThan(otherCondition)
                    || (otherId == leader
                            && otherCondition == ReplicaCondition.DEGRADED
                            && condition == ReplicaCondition.UNREACHABLE);
        }
        return targetReplicas.contains(brokerId)
                && isRetainedTarget(brokerId)
                && isComplete(brokerId)
                && getRemovingReplicas().contains(getSlot(otherId));
    }

    /** Returns the ISR that a completion of the current reassignment would leave. */
    public List<Integer> getTargetIsr() {
        return targetReplicas.stream().filter(isr::contains).toList();
    }

    /**
     * Returns whether only the leader's degraded disk calls for a handover, or the absent ranges that such a disk
     * leaves. The leader then chooses its time, because a move can reorder the batches of producers without
     * idempotence. A reassignment that drops the leader ends that once its targets are ready.
     */
    public boolean isHandoverDeferrable(BrokerInfo leaderInfo) {
        ReplicaCondition condition = ReplicaCondition.evaluateReplica(leaderInfo, getDirectoryId(leader));
        return !(getRemovingReplicas().contains(getSlot(leader)) && areTargetsReady())
                && leaderInfo.impairment() == null
                && (condition == ReplicaCondition.DEGRADED
                        || (condition == ReplicaCondition.HEALTHY
                                && !isComplete(leader)
                                && (shouldBackfill(leader)
                                        || (getSlot(leader) == leader && findLeaderSlotFollower() != NO_BROKER))));
    }

    /** Returns whether writes are rejected until another replica joins the ISR. */
    public boolean lacksWritableReplicas(IntFunction<@Nullable BrokerInfo> findBroker) {
        int writableCount = countSlots(isr, brokerId -> {
            BrokerInfo broker = findBroker.apply(brokerId);
            return broker != null && broker.isWritable(getDirectoryId(brokerId));
        });
        return writableCount < minInsyncReplicas || RackRule.rejectsWrites(this, findBroker, _ -> true);
    }

    /**
     * A replica that is not healthy may join the ISR only if too few members are in as good a condition. That includes
     * a full disk, which can still store the epoch marker that a leader needs to serve its end offset.
     */
    public boolean canAdmit(BrokerInfo broker, DirectoryId directoryId, IntFunction<@Nullable BrokerInfo> findBroker) {
        return canAdmit(broker, directoryId, isr, findBroker);
    }

    /** Counts only the ISR members that are among {@code retainedIds}. */
    public boolean canAdmit(
            BrokerInfo broker,
            DirectoryId directoryId,
            List<Integer> retainedIds,
            IntFunction<@Nullable BrokerInfo> findBroker) {
        ReplicaCondition condition = ReplicaCondition.evaluateReplica(broker, directoryId);
        if (condition == ReplicaCondition.HEALTHY || !condition.isBetterThan(ReplicaCondition.SHUTTING_DOWN)) {
            return condition == ReplicaCondition.HEALTHY;
        }
        return lacksEquivalentMembers(broker, directoryId, retainedIds, findBroker);
    }

    /**
     * Returns whether too few ISR members among {@code retainedIds} are in as good a condition as the replica of
     * {@code broker}.
     */
    public boolean lacksEquivalentMembers(
            BrokerInfo broker,
            DirectoryId directoryId,
            List<Integer> retainedIds,
            IntFunction<@Nullable BrokerInfo> findBroker) {
        ReplicaCondition condition = ReplicaCondition.evaluateReplica(broker, directoryId);
        int memberCount = countSlots(isr, memberId -> {
            BrokerInfo member = findBroker.apply(memberId);
            return member != null
                    && retainedIds.contains(memberId)
                    && !hasIsrPrecedence(
                            broker.id(),
                            condition,
                            memberId,
                            ReplicaCondition.evaluateReplica(member, getDirectoryId(memberId)));
        });
        return memberCount < minInsyncReplicas;
    }

    /**
     * Returns whether a target replica is damaged, so that an undamaged one that is to go may have the last good copy.
     * An absent target that the completion does not need is ignored, since a lost broker never withdraws its last
     * report.
     */
    public boolean isReassignmentAwaitingRepair(PartitionId partitionId, IntFunction<@Nullable BrokerInfo> findBroker) {
        Predicate<Integer> isDamaged = brokerId -> isDamaged(brokerId, partitionId, findBroker);
        return getRequiredTargets().stream().anyMatch(isDamaged)
                && !getRemovingReplicas().stream().allMatch(isDamaged);
    }

    public DirectoryId getDirectoryId(int brokerId) {
        int index = replicas.indexOf(brokerId);
        return index < 0 ? DirectoryId.NONE : directories.get(index);
    }

    private static boolean isDamaged(
            int brokerId, PartitionId partitionId, IntFunction<@Nullable BrokerInfo> findBroker) {
        BrokerInfo broker = findBroker.apply(brokerId);
        return broker != null && broker.hasDamagedReplica(partitionId);
    }
}
