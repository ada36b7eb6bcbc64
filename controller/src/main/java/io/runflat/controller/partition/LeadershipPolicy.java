package io.runflat.controller.partition;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Fits the leader, the handover and the ISR of a partition to the condition of its replicas. It only removes from the
 * ISR, and picks a leader only if every ISR member has the log up to the high watermark. An incomplete member can lead,
 * but must fetch its absent ranges before it serves them.
 */
final class LeadershipPolicy {
    private final MetadataState state;
    private Set<BrokerLink> brokenLinks = Set.of();

    LeadershipPolicy(MetadataState state) {
        this.state = state;
    }

    Set<BrokerLink> getBrokenLinks() {
        return brokenLinks;
    }

    void setBrokenLinks(Set<BrokerLink> links) {
        brokenLinks = links;
    }

    /** Leaves the partition without a leader, which starts an election, unless an ISR member can lead at once. */
    void applyPolicy(PartitionChange change) {
        if (getCondition(change, change.getLeader()) == ReplicaCondition.UNAVAILABLE) {
            change.replaceLeader(findBestIsrMember(change));
        }
        if (change.getLeader() != NO_BROKER) {
            removeSurplusSlotMembers(change);
            shrinkIsr(change);
            updateHandover(change);
        }
    }

    /** A broker outside the ISR, or {@code NO_BROKER}, counts as unavailable. */
    ReplicaCondition getCondition(PartitionChange change, int brokerId) {
        return change.getIsr().contains(brokerId)
                ? ReplicaCondition.evaluateReplica(state.getBroker(brokerId), change.getDirectoryId(brokerId))
                : ReplicaCondition.UNAVAILABLE;
    }

    /** Returns the available ISR member that is best suited to lead, or {@code NO_BROKER}. */
    int findBestIsrMember(PartitionChange change) {
        return findBestIsrMember(change, _ -> true);
    }

    int findBestIsrMember(PartitionChange change, IntPredicate isEligible) {
        int best = NO_BROKER;
        for (int brokerId : change.getLeaderPreference()) {
            if (isEligible.test(brokerId)
                    && (isBetterLeader(change, brokerId, best) || isFasterLeader(change, brokerId, best))) {
                best = brokerId;
            }
        }
        return best;
    }

    /** Returns whether a working leader may hand over to {@code brokerId}, without this policy taking it back. */
    boolean canReceiveLeadership(PartitionChange change, int brokerId) {
        return change.getIsr().contains(brokerId)
                && change.isComplete(brokerId)
                && change.getCurrent().isPreferredMember(brokerId)
                && state.getBroker(brokerId).isHealthy(change.getDirectoryId(brokerId))
                && !isBetterLeader(change, change.getLeader(), brokerId);
    }

    /** Only breaks ties, because {@link PartitionControl#handOverLeaderships} limits what leaves a slow leader. */
    private boolean isFasterLeader(PartitionChange change, int candidateId, int bestId) {
        return bestId != NO_BROKER
                && state.getBroker(bestId).isSlow()
                && !isBetterLeader(change, bestId, candidateId)
                && !state.getBroker(candidateId).isSlow();
    }

    /** Returns whether the ISR member can go on leading, and reaches enough healthy disks to commit. */
    private boolean reachesEnoughDisks(PartitionChange change, int brokerId) {
        if (!getCondition(change, brokerId).isBetterThan(ReplicaCondition.FULL)) {
            return false;
        }
        PartitionInfo partition = change.getCurrent();
        long slotCount = partition.replicas().stream()
                .filter(replicaId -> {
                    BrokerInfo broker = state.findBroker(replicaId);
                    return broker != null
                            && !broker.fenced()
                            && broker.getDirectoryHealth(partition.getDirectoryId(replicaId)) == DirectoryHealth.HEALTHY
                            && !brokenLinks.contains(BrokerLink.create(brokerId, replicaId));
                })
                .map(partition::getSlot)
                .distinct()
                .count();
        return slotCount >= change.getMinInsyncReplicas();
    }

    /**
     * Compares whether the links allow a commit, then the condition, then completeness, then the preference within the
     * slot: a leader cannot be swapped out.
     */
    private boolean isBetterLeader(PartitionChange change, int brokerId, int otherId) {
        if (!brokenLinks.isEmpty() && reachesEnoughDisks(change, brokerId) != reachesEnoughDisks(change, otherId)) {
            return reachesEnoughDisks(change, brokerId);
        }
        ReplicaCondition condition = getCondition(change, brokerId);
        ReplicaCondition otherCondition = getCondition(change, otherId);
        if (condition != otherCondition || condition == ReplicaCondition.UNAVAILABLE) {
            return condition.isBetterThan(otherCondition);
        }
        if (change.isComplete(brokerId) != change.isComplete(otherId)) {
            return change.isComplete(brokerId);
        }
        if (!change.hasSubstitutes()) {
            return false;
        }
        PartitionInfo partition = change.getCurrent();
        return retainsSlot(partition, brokerId, condition) && !retainsSlot(partition, otherId, condition);
    }

    /**
     * Returns whether the ISR member is preferred in its slot, or will be after the next pass of the
     * {@link SubstitutePolicy}, which retires the substitutes of a recovered replica.
     */
    private boolean retainsSlot(PartitionInfo partition, int brokerId, ReplicaCondition condition) {
        return partition.isPreferredMember(brokerId)
                || (condition == ReplicaCondition.HEALTHY
                        && partition.getSlot(brokerId) == brokerId
                        && partition.isComplete(brokerId)
                        && !state.getBrokerOverrides().isCordoned(brokerId));
    }

    /**
     * Leaves one ISR member in each slot, except that a working follower stays beside a leader that it substitutes for.
     * Two followers share a slot after such a leader has been replaced.
     */
    private void removeSurplusSlotMembers(PartitionChange change) {
        if (change.countIsrSlots() == change.getIsr().size()) {
            return;
        }
        PartitionInfo partition = change.getCurrent();
        for (int brokerId : partition.isr()) {
            for (int otherId : partition.getSlotMembers(partition.getSlot(brokerId))) {
                if (brokerId != otherId
                        && brokerId != partition.leader()
                        && change.getIsr().contains(otherId)
                        && isSurplusMember(change, partition, brokerId, otherId)) {
                    change.removeFromIsr(brokerId);
                }
            }
        }
    }

    /** {@code followerId} and {@code otherId} are ISR members of one slot. */
    private boolean isSurplusMember(PartitionChange change, PartitionInfo partition, int followerId, int otherId) {
        ReplicaCondition condition = getCondition(change, followerId);
        ReplicaCondition otherCondition = getCondition(change, otherId);
        if (otherId == partition.leader() && condition != ReplicaCondition.HEALTHY) {
            return !isAwaitingSwap(change, followerId);
        }
        return condition == otherCondition
                ? !partition.isPreferredMember(followerId)
                : otherCondition.isBetterThan(condition);
    }

    /**
     * Removes unhealthy followers, the worst first, while more than the minimum of slots remain. The leader's slot does
     * not count if it is worse, or if both disks are degraded, since no health shows which of them still works.
     */
    private void shrinkIsr(PartitionChange change) {
        while (change.countIsrSlots() > change.getMinInsyncReplicas()) {
            int worst = NO_BROKER;
            ReplicaCondition worstCondition = ReplicaCondition.HEALTHY;
            for (int brokerId : change.getIsr()) {
                ReplicaCondition condition = getCondition(change, brokerId);
                if (brokerId != change.getLeader()
                        && condition != ReplicaCondition.HEALTHY
                        && change.getCurrent().hasIsrPrecedence(worst, worstCondition, brokerId, condition)
                        && !isAwaitingSwap(change, brokerId)) {
                    worst = brokerId;
                    worstCondition = condition;
                }
            }
            if (worst == NO_BROKER
                    || (change.countIsrSlots() - 1 == change.getMinInsyncReplicas()
                            && isNeededBesideLeader(change, worst, worstCondition))) {
                return;
            }
            change.removeFromIsr(worst);
        }
    }

    private boolean isNeededBesideLeader(PartitionChange change, int followerId, ReplicaCondition condition) {
        PartitionInfo partition = change.getCurrent();
        int memberId = partition.findSlotIsrMember(partition.leader());
        ReplicaCondition memberCondition = getCondition(change, memberId);
        return partition.hasIsrPrecedence(followerId, condition, memberId, memberCondition)
                || (condition == ReplicaCondition.DEGRADED && memberCondition == ReplicaCondition.DEGRADED);
    }

    private boolean isAwaitingSwap(PartitionChange change, int brokerId) {
        int successor = change.getCurrent().getPreferredMember(brokerId);
        return getCondition(change, brokerId).staysUntilSwap()
                && ReplicaCondition.evaluateCandidate(state.getBroker(successor), change.getDirectoryId(successor))
                        == ReplicaCondition.HEALTHY;
    }

    /**
     * Keeps a handover to a healthy replica. Otherwise there is one if a replica is better than the leader or replaces
     * it.
     */
    private void updateHandover(PartitionChange change) {
        if (getCondition(change, change.getHandoverTarget()) != ReplicaCondition.HEALTHY) {
            int best = findBestIsrMember(change);
            boolean isImprovement = isBetterLeader(change, best, change.getLeader());
            change.setHandoverTarget(isImprovement || canReplaceRemovedLeader(change, best) ? best : NO_BROKER);
        }
    }

    /** A leader that a reassignment drops hands over first, so that no append is in doubt when its replica closes. */
    private boolean canReplaceRemovedLeader(PartitionChange change, int successor) {
        List<Integer> targetReplicas = change.getTargetReplicas();
        return targetReplicas.contains(successor)
                && !targetReplicas.contains(change.getLeader())
                && change.getCurrent().areTargetsReady()
                && getCondition(change, successor) == ReplicaCondition.HEALTHY;
    }
}
