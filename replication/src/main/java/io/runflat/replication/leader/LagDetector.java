package io.runflat.replication.leader;

import io.runflat.common.FlappingBackoff;

/** Measures how long one follower leaves data unacknowledged, and delays the readmission of one that keeps lagging. */
final class LagDetector {
    static final long BASE_TIMEOUT_MS = 250;
    /** A follower subscribes only after it has applied the election, which can take longer than a round trip. */
    static final long SUBSCRIPTION_TIMEOUT_MS = 1_000;
    /**
     * The same for a new partition without records. Brokers open the replicas of a large topic over several seconds.
     */
    static final long CREATION_TIMEOUT_MS = 10_000;

    /**
     * How much longer than the timeout a follower may lag before it no longer counts for accepting writes. With quorum
     * commit, it is removed only then.
     */
    static final long UNAVAILABLE_DELAY_MS = 750;

    /** A follower with more lag is sent no consumers, since it would delay them or lack their positions. */
    private static final long MAX_READER_LAG_MS = 50;

    private static final long MIN_READMISSION_DELAY_MS = 500;
    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long FLAPPING_WINDOW_MS = 60_000;

    enum Status {
        IN_SYNC,
        LAGGING,
        UNAVAILABLE
    }

    private final FlappingBackoff backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, FLAPPING_WINDOW_MS);
    private Status status = Status.IN_SYNC;
    /** The log end at {@link #probeTimeMs}. Lag is the age of a probe that the follower has not passed. */
    private long probeOffset;

    private long probeTimeMs;
    private long lagMs;
    private long readmissionTimeMs;
    private int catchUpCountSinceRemoval;
    private boolean awaitingReadmission;

    LagDetector(long nowMs) {
        probeTimeMs = nowMs;
    }

    Status getStatus() {
        return status;
    }

    boolean isNearLogEnd() {
        return lagMs <= MAX_READER_LAG_MS;
    }

    /**
     * {@code idleTimeMs} is how long the follower's connection has left any message pending. Without it, each partition
     * would start its own timeout at its next append, and a producer's connection would wait for them in series.
     */
    void updateStatus(long nowMs, long receivedOffset, long endOffset, long idleTimeMs, long timeoutMs) {
        if (receivedOffset >= probeOffset) {
            probeOffset = endOffset;
            probeTimeMs = nowMs;
        }
        lagMs = Math.max(nowMs - probeTimeMs, receivedOffset < endOffset ? idleTimeMs : 0);
        if (lagMs > timeoutMs + UNAVAILABLE_DELAY_MS) {
            status = Status.UNAVAILABLE;
        } else {
            status = lagMs > timeoutMs ? Status.LAGGING : Status.IN_SYNC;
        }
    }

    /** Starts measuring anew, when the follower is proposed for the ISR. */
    void resetProbe(long nowMs) {
        status = Status.IN_SYNC;
        lagMs = 0;
        awaitingReadmission = false;
        probeOffset = 0;
        probeTimeMs = nowMs;
    }

    void recordRemoval(long nowMs) {
        backoff.recordFailure(nowMs);
        delayReadmission(nowMs);
        catchUpCountSinceRemoval = 0;
        awaitingReadmission = true;
    }

    /**
     * Called when the follower falls behind the live stream. If that recurs before its readmission, it cannot keep up,
     * and a skip must not get it admitted: the delay starts again, even if it has already ended.
     */
    void recordCatchUp(long nowMs) {
        if (awaitingReadmission && ++catchUpCountSinceRemoval > 1) {
            delayReadmission(nowMs);
        }
    }

    boolean isReadmissionDue(long nowMs) {
        return nowMs >= readmissionTimeMs;
    }

    private void delayReadmission(long nowMs) {
        readmissionTimeMs = nowMs + backoff.scalePeriodMs(MIN_READMISSION_DELAY_MS);
        backoff.recordRecovery(readmissionTimeMs);
    }
}
