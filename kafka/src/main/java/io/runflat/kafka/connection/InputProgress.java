package io.runflat.kafka.connection;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Up to which arrival time one connection's input has been dispatched, as the {@code InputBarrier} last saw it. Times
 * are monotonic. Owned by the connection's loop.
 */
public final class InputProgress {
    enum State {
        /** All input up to the last poll of the socket is dispatched. */
        EMPTY,
        /** The input waits only for a thread. */
        RUNNABLE,
        /** The input waits for a quota, or in the client for a re-authentication. */
        MUTED,
        /** The input may wait for memory or for earlier responses, and so for a held batch. */
        BLOCKED
    }

    /** The bits of the topics to which the connection has sent a batch that can be forwarded. */
    private long topicMask;

    /** Likewise for partitions. */
    private long partitionMask;

    private boolean hasProduced;

    /** All further requests reach the socket at or after this time. */
    private long dispatchedTimeMs = Long.MIN_VALUE;

    /** Earlier input is dispatched or has been blocked. */
    private long settledTimeMs = Long.MIN_VALUE;

    /** Earlier input has reached its partitions, or is skipped. */
    private long appendedTimeMs = Long.MIN_VALUE;

    /** Becomes {@link #appendedTimeMs} once {@link #isAppending} is false. */
    private long nextAppendedTimeMs = Long.MIN_VALUE;

    private BooleanSupplier isAppending = () -> false;

    /** Until this time, the client may hold a batch that it had begun to send before its re-authentication. */
    private long reauthenticationEndMs = Long.MIN_VALUE;

    /** Returns one of 64 bits. Topics that share one wait for each other's connections. */
    static long getTopicBit(TopicId topicId) {
        return 1L << ((topicId.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - 6));
    }

    /** Returns one of 64 bits, which differs among 64 consecutive partitions of a topic. */
    static long getPartitionBit(PartitionId partitionId) {
        return Long.rotateLeft(getTopicBit(partitionId.topicId()), partitionId.index());
    }

    public void recordProduce(PartitionId partitionId, boolean canBeForwarded) {
        hasProduced = true;
        if (canBeForwarded) {
            TopicId topicId = partitionId.topicId();
            topicMask |= getTopicBit(topicId);
            partitionMask |= getPartitionBit(partitionId);
        }
    }

    void setReauthenticationEndMs(long timeMs) {
        reauthenticationEndMs = timeMs;
    }

    boolean isReauthenticating(long timeMs) {
        return timeMs < reauthenticationEndMs;
    }

    long getTopicMask() {
        return topicMask;
    }

    long getPartitionMask() {
        return partitionMask;
    }

    long getDispatchedTimeMs() {
        return dispatchedTimeMs;
    }

    /** The progress for the topics of {@link #getTopicMask}. */
    long getAppendedTimeMs() {
        return appendedTimeMs;
    }

    /** The progress for other topics. A connection with only idempotent batches delays none. */
    long getSettledTimeMs() {
        return hasProduced && topicMask == 0 ? Long.MAX_VALUE : settledTimeMs;
    }

    /** The connection had no input and no appending request at {@code timeMs}. */
    void recordIdleTime(long timeMs) {
        dispatchedTimeMs = Math.max(dispatchedTimeMs, timeMs);
        settledTimeMs = Math.max(settledTimeMs, timeMs);
        appendedTimeMs = Math.max(appendedTimeMs, timeMs);
    }

    /**
     * Returns whether the connection is idle, and needs no update until it reads again.
     *
     * @param minSendTimeMs no undispatched request has arrived before this time
     * @param captureAppends returns a test of whether a request that is dispatched by then has yet to reach a partition
     */
    boolean updateProgress(
            State state,
            long polledTimeMs,
            long minSendTimeMs,
            boolean skipsBlockedInput,
            Supplier<BooleanSupplier> captureAppends) {
        long frameTimeMs = state == State.EMPTY ? polledTimeMs : Math.min(polledTimeMs, minSendTimeMs);
        dispatchedTimeMs = Math.max(dispatchedTimeMs, frameTimeMs);
        settledTimeMs = Math.max(settledTimeMs, state == State.RUNNABLE ? dispatchedTimeMs : polledTimeMs);
        if (isAppending.getAsBoolean()) {
            return false;
        }
        appendedTimeMs = Math.max(appendedTimeMs, nextAppendedTimeMs);
        nextAppendedTimeMs = skipsBlockedInput && state != State.MUTED ? settledTimeMs : dispatchedTimeMs;
        isAppending = topicMask == 0 ? () -> false : captureAppends.get();
        if (isAppending.getAsBoolean()) {
            return false;
        }
        appendedTimeMs = Math.max(appendedTimeMs, nextAppendedTimeMs);
        return state == State.EMPTY;
    }
}
