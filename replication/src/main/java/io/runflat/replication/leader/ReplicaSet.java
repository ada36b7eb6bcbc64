package io.runflat.replication.leader;

import static io.runflat.replication.protocol.FollowerMessages.BEFORE_MARKER;

import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The progress of all replicas of a partition, and the commit rule over it:
 *
 * <pre>high watermark = min(k-th highest durable offset in the ISR, lowest received offset of a required replica)</pre>
 *
 * The first term puts committed data on k disks without waiting for the slowest. A replica is <em>required</em> if the
 * controller may elect it without comparing logs: with quorum commit only the target of a handover, and otherwise every
 * member. An offset counts only once it includes the leader's epoch marker.
 *
 * <p>Every count is of slots: the leader and a follower in its slot are one copy, and one confirmation.
 *
 * <p>An incomplete replica counts for commits, since it has skipped only committed offsets. It does not count where a
 * copy of all committed data is needed.
 */
final class ReplicaSet {
    private List<ReplicaProgress> replicas = List.of();
    private boolean commitsOnQuorum;
    private int requiredCopyCount;
    /**
     * The durable copies required among the reassignment's targets, or 0 until enough of them are in the ISR to
     * complete it.
     */
    private int targetCopyCount;

    List<ReplicaProgress> getReplicas() {
        return replicas;
    }

    int getTargetCopyCount() {
        return targetCopyCount;
    }

    @Nullable
    ReplicaProgress findReplica(int brokerId) {
        for (int i = 0; i < replicas.size(); i++) {
            ReplicaProgress replica = replicas.get(i);
            if (replica.brokerId == brokerId) {
                return replica;
            }
        }
        return null;
    }

    /** Adopts a new partition epoch, which settles every proposal, and returns the replicas that it removed. */
    List<ReplicaProgress> applyInfo(PartitionInfo info, long nowMs) {
        List<ReplicaProgress> removed = new ArrayList<>(replicas);
        List<ReplicaProgress> updated = new ArrayList<>();
        for (int brokerId : info.replicas()) {
            ReplicaProgress existing = findReplica(brokerId);
            ReplicaProgress replica =
                    existing != null ? existing : new ReplicaProgress(brokerId, info.isComplete(brokerId), nowMs);
            replica.inIsr = info.isr().contains(brokerId);
            replica.admissionPending = false;
            replica.handoverPending = false;
            replica.reassignmentTarget = info.targetReplicas().contains(brokerId);
            removed.remove(replica);
            updated.add(replica);
        }
        replicas = updated;
        int leaderSlotFollowerId = info.findLeaderSlotFollower();
        for (ReplicaProgress replica : replicas) {
            replica.slotLeader = replica.brokerId == leaderSlotFollowerId ? findReplica(info.leader()) : null;
        }
        commitsOnQuorum = info.commitsOnQuorum();
        requiredCopyCount = info.getRequiredCopyCount();
        targetCopyCount = info.isr().containsAll(info.targetReplicas()) || info.canCompleteWithAbsentTargets()
                ? Math.min(requiredCopyCount, info.targetReplicas().size())
                : 0;
        return removed;
    }

    /** Returns the committed offset, or {@code BEFORE_MARKER} if not even the epoch marker is committed. */
    long computeHighWatermark() {
        long highWatermark = findDurableOffset(requiredCopyCount, false);
        if (targetCopyCount > 0) {
            // The old replicas may be dropped at any time from now on, so their copies alone do not suffice.
            highWatermark = Math.min(highWatermark, findDurableOffset(targetCopyCount, true));
        }
        for (int i = 0; i < replicas.size(); i++) {
            ReplicaProgress replica = replicas.get(i);
            if (isRequired(replica)) {
                highWatermark = Math.min(highWatermark, replica.receivedOffset);
            }
        }
        return highWatermark;
    }

    /**
     * Returns whether the replicas that satisfy {@code hasResponded} could commit, so that no election can have ended
     * without one of them. Tests every member, since the test may also request the response.
     */
    boolean isConfirmedBy(Predicate<ReplicaProgress> hasResponded) {
        int memberCount = 0;
        int targetCount = 0;
        boolean hasRequiredReplicas = true;
        for (int i = 0; i < replicas.size(); i++) {
            ReplicaProgress replica = replicas.get(i);
            if (!replica.isMember() || !hasResponded.test(replica)) {
                hasRequiredReplicas &= !isRequired(replica);
            } else if (replica.inIsr && (replica.slotLeader == null || !hasResponded.test(replica.slotLeader))) {
                memberCount++;
                targetCount += replica.reassignmentTarget ? 1 : 0;
            }
        }
        return hasRequiredReplicas && memberCount >= requiredCopyCount && targetCount >= targetCopyCount;
    }

    private boolean isRequired(ReplicaProgress replica) {
        return commitsOnQuorum ? replica.handoverPending : replica.isMember();
    }

    /** Returns whether every member has received the epoch marker and the log up to {@code offset}. */
    boolean isReceivedByAllMembers(long offset) {
        return replicas.stream().allMatch(replica -> !replica.isMember() || replica.receivedOffset >= offset);
    }

    /** Returns whether the reassignment's targets alone hold enough durable copies of all committed data. */
    boolean canDropOldReplicas(long highWatermark) {
        return targetCopyCount > 0 && countFullCopies(highWatermark, true) >= targetCopyCount;
    }

    /** Returns whether k ISR members hold all committed data durably. */
    boolean hasRequiredCopies(long highWatermark) {
        return countFullCopies(highWatermark, false) >= requiredCopyCount;
    }

    /** Returns whether k ISR members are durable up to {@code highWatermark}, even if they have absent ranges. */
    boolean hasRequiredPositions(long highWatermark) {
        return countDurableCopies(highWatermark, false) >= requiredCopyCount;
    }

    private long countFullCopies(long highWatermark, boolean targetsOnly) {
        Predicate<ReplicaProgress> isFullCopy =
                replica -> replica.complete && replica.hasDurableCopy(highWatermark, targetsOnly);
        return replicas.stream()
                .filter(isFullCopy)
                .filter(replica -> replica.slotLeader == null || !isFullCopy.test(replica.slotLeader))
                .count();
    }

    /**
     * Returns whether neither an election nor a recovery election can lower the log start below {@code offset}. A
     * follower outside the ISR may have received the log up to {@code endOffset} without that start, and must not have
     * a higher position.
     */
    boolean isStartOffsetDurable(long offset, long endOffset) {
        int copyCount = 0;
        for (ReplicaProgress replica : replicas) {
            if (replica.isMember() && (replica.durableStartOffset < offset || replica.durableOffset < endOffset)) {
                return false;
            }
            copyCount += replica.inIsr && replica.slotLeader == null ? 1 : 0;
        }
        return copyCount >= requiredCopyCount;
    }

    /** Returns the highest offset that is durable on {@code copyCount} ISR members. Quadratic, but allocation-free. */
    private long findDurableOffset(int copyCount, boolean targetsOnly) {
        long highest = BEFORE_MARKER;
        for (int i = 0; i < replicas.size(); i++) {
            long candidate = replicas.get(i).durableOffset;
            if (candidate > highest && countDurableCopies(candidate, targetsOnly) >= copyCount) {
                highest = candidate;
            }
        }
        return highest;
    }

    private int countDurableCopies(long offset, boolean targetsOnly) {
        int copyCount = 0;
        for (int i = 0; i < replicas.size(); i++) {
            if (replicas.get(i).hasCountedCopy(offset, targetsOnly)) {
                copyCount++;
            }
        }
        return copyCount;
    }
}
