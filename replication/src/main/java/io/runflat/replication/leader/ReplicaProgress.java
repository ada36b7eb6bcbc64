package io.runflat.replication.leader;

import static io.runflat.replication.protocol.FollowerMessages.BEFORE_MARKER;

import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one replica, itself included, within one leader epoch. */
final class ReplicaProgress {
    static final long NOT_CATCHING_UP = Long.MAX_VALUE;

    private static final int NOT_REPORTED = -1;

    final int brokerId;
    final LagDetector lag;

    /** Whether the replica is in the ISR that the controller has committed. */
    boolean inIsr;
    /** The leader, if this ISR member shares its slot. The two then count as one. */
    @Nullable
    ReplicaProgress slotLeader;
    /** Whether a proposal that can still commit admits the replica. */
    boolean admissionPending;
    /** Whether the leader has proposed a handover to the replica, or waits for it to reach the high watermark first. */
    boolean handoverPending;
    /** Whether the replica remains after the current reassignment. */
    boolean reassignmentTarget;

    long receivedOffset = BEFORE_MARKER;
    long durableOffset = BEFORE_MARKER;
    long durableStartOffset;
    /**
     * Whether its contiguous durable offset is {@link #durableOffset}: the replica has no absent range, even after a
     * crash.
     */
    boolean complete;

    /**
     * The follower's last report of its {@link io.runflat.replication.state.AppendSpace}. Always true for the leader.
     */
    boolean hasAppendSpace = true;

    int reportedPartitionEpoch = NOT_REPORTED;

    /** The latest subscription, which identifies the incarnation and directory behind the offsets. */
    @Nullable
    Subscription subscription;
    /** The offset that must be durable before admission: it covers all that an earlier incarnation acknowledged. */
    long admissionOffset;

    /** The connection of the open stream, or null without one. */
    @Nullable
    ConnectionKind connectionKind;
    /** When it opened its first catch-up stream since it last skipped or reached the high watermark. */
    long catchUpStartMs = NOT_CATCHING_UP;

    /** Whether the stream ended because its connection closed. */
    boolean streamLost;

    /**
     * Whether consumers were sent to this follower, which then must not wait for a tick to learn the high watermark.
     */
    boolean servesReads;

    ReplicaProgress(int brokerId, boolean complete, long nowMs) {
        this.brokerId = brokerId;
        this.complete = complete;
        this.lag = new LagDetector(nowMs);
    }

    /** Returns whether the controller may count this replica as an ISR member. */
    boolean isMember() {
        return inIsr || admissionPending;
    }

    boolean hasDurableCopy(long offset, boolean targetsOnly) {
        return inIsr && durableOffset >= offset && (reassignmentTarget || !targetsOnly);
    }

    /** Like {@link #hasDurableCopy}, but false if the leader provides that copy for their slot. */
    boolean hasCountedCopy(long offset, boolean targetsOnly) {
        return hasDurableCopy(offset, targetsOnly)
                && (slotLeader == null || !slotLeader.hasDurableCopy(offset, targetsOnly));
    }

    /** Returns the log end offset that the follower last named, which may precede the epoch marker. */
    long getKnownEndOffset() {
        return subscription == null
                ? receivedOffset
                : Math.max(receivedOffset, subscription.end().offset());
    }

    /** Compares {@link #durableOffset}, then {@link #durableStartOffset}. */
    boolean hasMoreDurableProgress(ReplicaProgress other) {
        return durableOffset != other.durableOffset
                ? durableOffset > other.durableOffset
                : durableStartOffset > other.durableStartOffset;
    }

    /** Subscriptions arrive on different connections, so an older one can follow a newer one. */
    boolean isSupersededBy(Subscription candidate) {
        return subscription == null
                || candidate.brokerEpoch() > subscription.brokerEpoch()
                || (candidate.brokerEpoch() == subscription.brokerEpoch()
                        && candidate.streamId() > subscription.streamId());
    }

    /** Discards the earlier reports, since the follower may have restarted or lost its log. */
    void restartFrom(Subscription newSubscription, long newAdmissionOffset) {
        if (subscription != null && subscription.brokerEpoch() != newSubscription.brokerEpoch()) {
            catchUpStartMs = NOT_CATCHING_UP;
            hasAppendSpace = true;
        }
        subscription = newSubscription;
        admissionOffset = newAdmissionOffset;
        receivedOffset = BEFORE_MARKER;
        durableOffset = BEFORE_MARKER;
        durableStartOffset = 0;
        reportedPartitionEpoch = NOT_REPORTED;
    }
}
