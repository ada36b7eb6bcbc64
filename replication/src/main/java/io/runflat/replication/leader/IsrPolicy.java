package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which followers a leader proposes to remove from the ISR or to admit, and whether enough are in sync. */
final class IsrPolicy {

    private final ReplicaState replica;
    private final ShardContext shard;
    private final ReplicaSet replicaSet;
    private final IsrProposer proposer;
    private final LogStartTracker logStart;

    IsrPolicy(ReplicaState replica, ReplicaSet replicaSet, IsrProposer proposer, LogStartTracker logStart) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.replicaSet = replicaSet;
        this.proposer = proposer;
        this.logStart = logStart;
    }

    /** Returns whether enough ISR members are able to store a new write. */
    boolean hasEnoughReplicas() {
        return hasEnoughMembers(this::isWritable);
    }

    /** Also counts the members with a full directory. */
    boolean canCommit() {
        return hasEnoughMembers(_ -> true);
    }

    /** During a bypass, the followers alone store each batch. */
    boolean haveFollowersSpace() {
        if (replica.getLog().getBypass().isActive()) {
            return countFollowers(follower -> follower.hasAppendSpace)
                    >= replica.getInfo().minInsyncReplicas();
        }
        return hasEnoughMembers(member -> member.hasAppendSpace);
    }

    private boolean hasEnoughMembers(Predicate<ReplicaProgress> condition) {
        return countSlotsWithLeader(condition) >= replica.getInfo().minInsyncReplicas();
    }

    private int countSlotsWithLeader(Predicate<ReplicaProgress> condition) {
        return 1 + countFollowers(member -> member.slotLeader == null && condition.test(member));
    }

    /** Counts the available followers in the ISR that satisfy {@code condition}. */
    private int countFollowers(Predicate<ReplicaProgress> condition) {
        int followerCount = 0;
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            if (member.inIsr && !isSelf(member) && isAvailable(member) && condition.test(member)) {
                followerCount++;
            }
        }
        return followerCount;
    }

    /**
     * An ISR member stores every batch until its directory is full. So one without space leaves if the others suffice,
     * before this log's backlog stops the other logs of its directory.
     */
    void proposeRemovalForSpace() {
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            if (member.inIsr && isExcludedForSpace(member) && !proposer.hasOpenProposal()) {
                CodeProbes.recordHit("replication.removal_for_space_proposed");
                List<Integer> isr = new ArrayList<>(replica.getInfo().isr());
                isr.remove(Integer.valueOf(member.brokerId));
                proposeIsr(isr, List.of());
            }
        }
    }

    private boolean isExcludedForSpace(ReplicaProgress follower) {
        if (follower.hasAppendSpace) {
            return false;
        }
        Predicate<ReplicaProgress> canStore = member ->
                member.hasAppendSpace && isWritable(member) && !isLagging(member) && !hasDegradedDirectory(member);
        // A leader on a degraded disk needs one more follower for a bypass.
        return (replica.hasDegradedDirectory() ? countFollowers(canStore) : countSlotsWithLeader(canStore))
                >= replica.getInfo().minInsyncReplicas();
    }

    /**
     * Returns whether enough followers can commit while the leader stores nothing, also among a reassignment's targets.
     */
    boolean canCommitWithoutLeader(boolean countsDegradedDisks) {
        Predicate<ReplicaProgress> canStore =
                follower -> isWritable(follower) && (countsDegradedDisks || !hasDegradedDirectory(follower));
        return countFollowers(canStore) >= replica.getInfo().getRequiredCopyCount()
                && countFollowers(canStore.and(follower -> follower.reassignmentTarget))
                        >= replicaSet.getTargetCopyCount();
    }

    /**
     * Returns whether the leader is a target of a reassignment, and the followers cannot commit alone. Its substitute
     * is no target, so only its removal from the ISR ends that.
     */
    boolean isLeaderRequiredAsTarget() {
        PartitionInfo info = replica.getInfo();
        return info.targetReplicas().contains(info.leader()) && !canCommitWithoutLeader(false);
    }

    /** Returns whether enough followers are healthy and in sync to commit under another leader. */
    boolean hasEnoughHealthyFollowers() {
        return countFollowers(
                        follower -> isWritable(follower) && !hasDegradedDirectory(follower) && !isLagging(follower))
                >= replica.getInfo().getRequiredCopyCount();
    }

    /**
     * Removes the lagging members if {@code min.insync.replicas} remain. Otherwise it removes only those that need a
     * skip, since they can neither commit nor skip as members.
     */
    void proposeRemovals() {
        if (proposer.hasOpenProposal() || !hasMemberToRemove()) {
            return;
        }
        PartitionInfo info = replica.getInfo();
        List<ReplicaProgress> lagging =
                replicaSet.getReplicas().stream().filter(this::isLagging).toList();
        boolean hasSpareMembers = info.countSlots(info.isr(), id -> !lagging.contains(replicaSet.findReplica(id)))
                >= info.minInsyncReplicas();
        List<ReplicaProgress> removed = lagging.stream()
                .filter(member -> shouldRemove(member) && (hasSpareMembers || requiresSkip(member)))
                .toList();
        boolean isDeferrable = info.commitsOnQuorum() && hasSpareMembers;
        if (!removed.isEmpty()
                && (!isDeferrable || (!removed.stream().allMatch(this::isFenced) && proposer.tryAcquirePermit()))) {
            CodeProbes.recordHit("replication.isr_shrink_proposed");
            List<Integer> isr = new ArrayList<>(info.isr());
            isr.removeAll(removed.stream().map(member -> member.brokerId).toList());
            removed.forEach(this::recordRemoval);
            proposeIsr(isr, List.of());
        }
    }

    /** The controller removes such a member itself. */
    private boolean isFenced(ReplicaProgress member) {
        return shard.isFenced(member.brokerId);
    }

    private boolean requiresSkip(ReplicaProgress member) {
        return replica.getInfo().commitRule().allowsLaggingMembers()
                && member.connectionKind != null
                && TailJoinPolicy.requiresSkip(replica, member, member.getKnownEndOffset());
    }

    /** With quorum commit, a member that lags again delays nothing, so its readmission needs no backoff. */
    private void recordRemoval(ReplicaProgress member) {
        if (!replica.getInfo().commitsOnQuorum()) {
            member.lag.recordRemoval(shard.getTimeMs());
        }
    }

    /**
     * Without quorum commit, the high watermark also waits for the proposed followers from this call on. Each one
     * replaces the follower that has its slot in the ISR, if there is one.
     */
    void proposeAdmissions() {
        if (proposer.hasOpenProposal()) {
            return;
        }
        PartitionInfo info = replica.getInfo();
        Map<Integer, ReplicaProgress> candidatesBySlot = new LinkedHashMap<>();
        for (ReplicaProgress follower : replicaSet.getReplicas()) {
            if (!follower.inIsr
                    && hasCaughtUp(follower)
                    && isEligible(follower, info.isr())
                    && canEnterSlot(follower)) {
                candidatesBySlot.merge(
                        info.getSlot(follower.brokerId),
                        follower,
                        (first, second) -> info.isPreferredMember(second.brokerId) ? second : first);
            }
        }
        if (candidatesBySlot.isEmpty()) {
            proposeReplacement();
        } else if (mayCommitsAwaitAdmission() || proposer.tryAcquirePermit()) {
            proposeCandidates(
                    candidatesBySlot.values(), follower -> canJoinLeaderSlot(follower) ? null : findOccupant(follower));
        }
    }

    private boolean mayCommitsAwaitAdmission() {
        return !hasEnoughReplicas()
                || replica.getInfo().lacksWritableReplicas(shard::findBroker)
                || replicaSet.getReplicas().stream()
                        .anyMatch(member -> isLagging(member) || (member.inIsr && hasDegradedDirectory(member)));
    }

    /**
     * Replaces a member that blocks commits, even by a follower in a worse condition. Conditions do not show which
     * replica reaches this leader or still syncs, so after an admission alone the controller could remove the wrong
     * one.
     */
    private void proposeReplacement() {
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            if (!member.inIsr || isSelf(member) || !(shouldRemove(member) || hasDegradedDirectory(member))) {
                continue;
            }
            List<Integer> retainedIds = new ArrayList<>(replica.getInfo().isr());
            retainedIds.remove(Integer.valueOf(member.brokerId));
            for (ReplicaProgress follower : replicaSet.getReplicas()) {
                ReplicaProgress occupant = findOccupant(follower);
                if (!follower.inIsr
                        && (occupant == null || occupant.brokerId == member.brokerId)
                        && hasCaughtUp(follower)
                        && (member.streamLost || follower.hasMoreDurableProgress(member))
                        && isEligible(follower, retainedIds)) {
                    proposeCandidates(List.of(follower), _ -> member);
                    return;
                }
            }
        }
    }

    private void proposeCandidates(
            Collection<ReplicaProgress> candidates,
            Function<ReplicaProgress, @Nullable ReplicaProgress> findReplacedMember) {
        List<Integer> isr = new ArrayList<>(replica.getInfo().isr());
        List<Admission> admissions = new ArrayList<>();
        for (ReplicaProgress follower : candidates) {
            ReplicaProgress occupant = findReplacedMember.apply(follower);
            if (occupant != null) {
                CodeProbes.recordHit("replication.swap_proposed");
                isr.remove(Integer.valueOf(occupant.brokerId));
                if (shouldRemove(occupant)) {
                    recordRemoval(occupant);
                }
            }
            if (canJoinLeaderSlot(follower)) {
                CodeProbes.recordHit("replication.leader_slot_admission_proposed");
            }
            Subscription subscription = Objects.requireNonNull(follower.subscription);
            follower.admissionPending = true;
            follower.lag.resetProbe(shard.getTimeMs());
            isr.add(follower.brokerId);
            admissions.add(new Admission(follower.brokerId, subscription.brokerEpoch(), subscription.directoryId()));
        }
        CodeProbes.recordHit("replication.isr_admission_proposed");
        proposeIsr(isr, admissions);
    }

    /** The controller chooses among the members of a slot, but any of them may replace one that lags. */
    private boolean canEnterSlot(ReplicaProgress follower) {
        ReplicaProgress occupant = findOccupant(follower);
        return replica.getInfo().canEnterSlot(follower.brokerId)
                || canJoinLeaderSlot(follower)
                || (occupant != null && shouldRemove(occupant));
    }

    private boolean canJoinLeaderSlot(ReplicaProgress follower) {
        BrokerInfo self = shard.findBroker(shard.getBrokerId());
        return self != null
                && replica.getInfo()
                        .canJoinLeaderSlot(
                                follower.brokerId, self, shard.getImage().clusterVersion());
    }

    /** Returns whether a healthy replica that should fill its slot is outside the ISR. */
    boolean hasMissingMember() {
        PartitionInfo info = replica.getInfo();
        return info.replicas().stream().anyMatch(brokerId -> {
            BrokerInfo broker = shard.findBroker(brokerId);
            return broker != null
                    && !info.isr().contains(brokerId)
                    && info.isPreferredMember(brokerId)
                    && ReplicaCondition.evaluateCandidate(broker, info.getDirectoryId(brokerId))
                            == ReplicaCondition.HEALTHY;
        });
    }

    private @Nullable ReplicaProgress findOccupant(ReplicaProgress follower) {
        return replicaSet.findReplica(replica.getInfo().findSlotIsrMember(follower.brokerId));
    }

    private void proposeIsr(List<Integer> isr, List<Admission> admissions) {
        List<Integer> incompleteReplicas = replicaSet.getReplicas().stream()
                .filter(member -> !member.complete && isr.contains(member.brokerId))
                .map(member -> member.brokerId)
                .toList();
        boolean isAllComplete = incompleteReplicas.isEmpty()
                && replica.getInfo().incompleteReplicas().isEmpty();
        proposer.proposeChange(Action.CHANGE_ISR, isr, admissions, isAllComplete ? null : incompleteReplicas);
    }

    /**
     * The report must be from the current partition epoch, on which the proposal is conditional. An older report could
     * describe a log that was deleted when a reassignment removed the follower temporarily. A throttled follower first
     * moves to the live connection, because the high watermark must not wait for a throttle.
     */
    boolean hasCaughtUp(ReplicaProgress follower) {
        return follower.connectionKind != null
                && follower.connectionKind != ConnectionKind.THROTTLED
                && follower.reportedPartitionEpoch == replica.getInfo().partitionEpoch()
                && follower.durableOffset >= follower.admissionOffset
                && follower.durableStartOffset >= logStart.getReplicatedOffset()
                && follower.receivedOffset >= replica.getLog().getCommittedOffset();
    }

    /**
     * Records the end of a backfill, and completes a reassignment, a release or a raise of {@code min.insync.replicas}.
     * Confirms that the copies of former ISR members are not needed, so that no recovery election waits for them. After
     * quorum commit, it first confirms that every member has the high watermark, so that any of them can lead. Returns
     * whether one of them may become possible without a further report or metadata change.
     */
    boolean proposeCompletions(boolean isHandoverStarted) {
        PartitionInfo info = replica.getInfo();
        long highWatermark = replica.getLog().getCommittedOffset();
        boolean isLeavingQuorum = info.commitRule() == CommitRule.LEAVING_QUORUM;
        boolean completenessChanged = hasCompletenessChanged(info);
        boolean targetsComplete = info.areTargetsReady();
        boolean releasePending = !info.getReleasableReplicas().isEmpty();
        boolean minimumRaised = info.recoveryMinInsyncReplicas() < info.minInsyncReplicas();
        boolean confirmationPending = minimumRaised || canSupersedeReplicas(info);
        // During a handover, the next leader completes them.
        if (!proposer.hasOpenProposal() && !isHandoverStarted) {
            if (completenessChanged) {
                CodeProbes.recordHit("replication.completeness_proposed");
                proposeIsr(info.isr(), List.of());
            } else if (isLeavingQuorum) {
                if (replicaSet.isReceivedByAllMembers(highWatermark)
                        && replicaSet.hasRequiredPositions(highWatermark)
                        && proposer.tryAcquirePermit()) {
                    proposer.proposeChange(Action.CONFIRM_COMMIT_RULE, info.isr(), List.of());
                }
            } else if (targetsComplete
                    && replicaSet.canDropOldReplicas(highWatermark)
                    && !info.isReassignmentAwaitingRepair(replica.getId(), shard::findBroker)) {
                proposer.proposeChange(Action.COMPLETE_REASSIGNMENT, info.getTargetIsr(), List.of());
            } else if (releasePending
                    && replicaSet.hasRequiredCopies(highWatermark)
                    && !info.isReleaseAwaitingRepair(replica.getId(), shard::findBroker)) {
                CodeProbes.recordHit("replication.release_proposed");
                proposer.proposeChange(Action.RELEASE_REPLICAS, info.isr(), List.of());
            } else if (confirmationPending
                    && (minimumRaised
                            ? replicaSet.hasRequiredCopies(highWatermark)
                            : replicaSet.hasRequiredPositions(highWatermark) && proposer.tryAcquirePermit())) {
                proposer.proposeChange(Action.CONFIRM_MIN_INSYNC_REPLICAS, info.isr(), List.of());
            }
        }
        return completenessChanged || isLeavingQuorum || targetsComplete || releasePending || confirmationPending;
    }

    private static boolean canSupersedeReplicas(PartitionInfo info) {
        return info.countIsrSlots() >= info.minInsyncReplicas()
                && !info.getSupersedableReplicas().isEmpty();
    }

    private boolean hasCompletenessChanged(PartitionInfo info) {
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            if (member.inIsr && member.complete != info.isComplete(member.brokerId)) {
                return true;
            }
        }
        return false;
    }

    private boolean isEligible(ReplicaProgress follower, List<Integer> retainedIds) {
        Subscription subscription = Objects.requireNonNull(follower.subscription);
        BrokerInfo broker = shard.findBroker(follower.brokerId);
        return broker != null
                && broker.epoch() == subscription.brokerEpoch()
                && !isExcludedForSpace(follower)
                && replica.getInfo().canAdmit(broker, subscription.directoryId(), retainedIds, shard::findBroker)
                && (isAdmissionDue(follower, broker, subscription) || hasMemberToRemove() || !hasEnoughReplicas());
    }

    /**
     * The backoff ends once the ISR depends on a member in a worse condition. A degraded follower would displace the
     * demoted member that has replaced it.
     */
    private boolean isAdmissionDue(ReplicaProgress follower, BrokerInfo broker, Subscription subscription) {
        PartitionInfo info = replica.getInfo();
        return (follower.lag.isReadmissionDue(shard.getTimeMs())
                        || info.lacksEquivalentMembers(
                                broker, subscription.directoryId(), info.isr(), shard::findBroker))
                && (!hasDegradedDirectory(follower) || info.lacksWritableReplicas(shard::findBroker));
    }

    private boolean hasDegradedDirectory(ReplicaProgress follower) {
        BrokerInfo broker = shard.findBroker(follower.brokerId);
        return broker != null
                && broker.getDirectoryHealth(replica.getInfo().getDirectoryId(follower.brokerId))
                        == DirectoryHealth.DEGRADED;
    }

    private boolean hasMemberToRemove() {
        for (ReplicaProgress member : replicaSet.getReplicas()) {
            if (shouldRemove(member)) {
                return true;
            }
        }
        return false;
    }

    /** A member that delays no commit stays until it is unavailable. */
    private boolean shouldRemove(ReplicaProgress member) {
        return isLagging(member)
                && (!replica.getInfo().commitsOnQuorum()
                        || member.streamLost
                        || member.lag.getStatus() == LagDetector.Status.UNAVAILABLE);
    }

    private boolean isLagging(ReplicaProgress member) {
        return member.inIsr
                && !isSelf(member)
                && (member.streamLost || member.lag.getStatus() != LagDetector.Status.IN_SYNC);
    }

    private boolean isAvailable(ReplicaProgress member) {
        BrokerInfo broker = shard.findBroker(member.brokerId);
        return broker != null
                && !broker.fenced()
                && broker.getDirectoryHealth(replica.getInfo().getDirectoryId(member.brokerId))
                        != DirectoryHealth.FAILED
                && member.lag.getStatus() != LagDetector.Status.UNAVAILABLE;
    }

    private boolean isWritable(ReplicaProgress member) {
        BrokerInfo broker = shard.findBroker(member.brokerId);
        return broker != null && broker.isWritable(replica.getInfo().getDirectoryId(member.brokerId));
    }

    private boolean isSelf(ReplicaProgress member) {
        return member.brokerId == shard.getBrokerId();
    }
}
