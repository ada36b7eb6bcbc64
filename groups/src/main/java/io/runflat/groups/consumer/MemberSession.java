package io.runflat.groups.consumer;

import io.runflat.common.EventLoop;
import io.runflat.groups.membership.Timeout;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.Subscription;

/**
 * One member's latest state, which can be ahead of the log, and its timers. Only {@link ConsumerMembers} replaces it.
 */
final class MemberSession {
    private static final int MIN_INTERVAL_MS = 50;

    final Timeout sessionTimeout;
    final Timeout revocationTimeout;
    ConsumerMember member;
    Subscription subscription;

    /** Whether the last partitions that the member has reported are the assigned ones. */
    boolean hasConfirmedAssignment;

    /** Once this is the current epoch, a request with the previous one is a delayed request. */
    int reportedEpoch;

    boolean isRevocationTimed;

    private int nextIntervalMs = MIN_INTERVAL_MS;

    MemberSession(ConsumerMember member, Subscription subscription, EventLoop loop) {
        this.member = member;
        this.subscription = subscription;
        this.sessionTimeout = new Timeout(loop);
        this.revocationTimeout = new Timeout(loop);
    }

    String getId() {
        return member.identity().memberId();
    }

    /**
     * A member that awaits partitions asks again soon. A held response would delay its commits, which queue behind it.
     */
    int computeIntervalMs(boolean isWaiting, int regularIntervalMs) {
        int intervalMs = isWaiting ? Math.min(nextIntervalMs, regularIntervalMs) : regularIntervalMs;
        nextIntervalMs = isWaiting ? (int) Math.min(2L * intervalMs, regularIntervalMs) : MIN_INTERVAL_MS;
        return intervalMs;
    }

    void cancelTimeouts() {
        sessionTimeout.cancelTask();
        revocationTimeout.cancelTask();
    }
}
