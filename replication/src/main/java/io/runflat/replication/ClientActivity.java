package io.runflat.replication;

import io.runflat.common.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What shows whether the client of one connection still waits for its responses. The connection's loop writes it, and
 * any shard reads it. It refers to nothing else of the connection, so it may be kept after the close.
 */
public final class ClientActivity {
    /** After its socket was unread for longer, a client may have closed it behind the requests that are read next. */
    public static final long MAX_READ_DELAY_MS = 1_000;

    private static final long NOT_SUSPENDED = Long.MAX_VALUE;

    private volatile long suspensionStartMs = NOT_SUSPENDED;
    private volatile long lastReadDelayEndMs = Long.MIN_VALUE;

    /** The start of the first of the last read delays that followed each other within {@link #MAX_READ_DELAY_MS}. */
    private volatile long backlogStartMs;

    private volatile long openTimeMs;
    private volatile int forwardedTimeoutMs;
    private volatile boolean closeRequested;
    private volatile boolean outputClosed;
    private final AtomicLong lastCommittedArrivalMs = new AtomicLong(Long.MIN_VALUE);
    private volatile long lastArrivalMs = Long.MIN_VALUE;
    private volatile boolean closed;

    /** Records whether the broker reads the socket from now on. */
    public void setReading(boolean isReading, Clock clock) {
        if (isReading == (suspensionStartMs == NOT_SUSPENDED)) {
            return;
        }
        long nowMs = clock.getMonotonicMs();
        if (isReading && nowMs - suspensionStartMs > MAX_READ_DELAY_MS) {
            backlogStartMs = getBacklogStartMs(suspensionStartMs);
            lastReadDelayEndMs = nowMs;
        }
        suspensionStartMs = isReading ? NOT_SUSPENDED : nowMs;
    }

    public void setOpenTimeMs(long monotonicTimeMs) {
        openTimeMs = monotonicTimeMs;
    }

    public long getOpenTimeMs() {
        return openTimeMs;
    }

    /**
     * Records that a batch is forwarded, so no error tells the client of the new leader. The connection must make it
     * refresh its metadata. {@code clientTimeoutMs} is that of the batch's request, and is positive.
     */
    public void markForwarded(int clientTimeoutMs) {
        forwardedTimeoutMs = clientTimeoutMs;
    }

    /**
     * Records the commit of a batch whose request arrived at the monotonic {@code arrivalTimeMs}. Any shard calls it.
     */
    public void recordCommit(long arrivalTimeMs) {
        if (arrivalTimeMs > lastCommittedArrivalMs.get()) {
            lastCommittedArrivalMs.accumulateAndGet(arrivalTimeMs, Math::max);
        }
    }

    /** Returns whether a batch has committed that arrived at or after the monotonic {@code timeMs}. */
    public boolean hasCommitSince(long timeMs) {
        return lastCommittedArrivalMs.get() >= timeMs;
    }

    /** Records the monotonic arrival time of a Produce request. */
    public void recordArrival(long arrivalTimeMs) {
        lastArrivalMs = arrivalTimeMs;
    }

    /** Returns whether a batch of the latest Produce request has committed. */
    public boolean hasCommitInLastRequest() {
        return hasCommitSince(lastArrivalMs);
    }

    public boolean hasForwardedBatch() {
        return forwardedTimeoutMs > 0;
    }

    public int getForwardedTimeoutMs() {
        return forwardedTimeoutMs;
    }

    /** Has the connection closed after its pending responses. Any shard calls it. */
    public void requestClose() {
        closeRequested = true;
    }

    public boolean isCloseRequested() {
        return closeRequested;
    }

    /** The broker has closed its end. The client reacts by closing its own and retrying all pending batches. */
    public void markOutputClosed() {
        outputClosed = true;
    }

    public boolean isOutputClosed() {
        return outputClosed;
    }

    public void markClosed() {
        closed = true;
    }

    public boolean isClosed() {
        return closed;
    }

    /**
     * Returns how old a request can be now that was read at {@code readTimeMs}, if reading was suspended for over
     * {@link #MAX_READ_DELAY_MS} shortly before or since. Otherwise returns 0. Times are monotonic.
     */
    public long getBacklogAgeMs(long readTimeMs, long nowMs) {
        if (lastReadDelayEndMs >= readTimeMs - MAX_READ_DELAY_MS) {
            return nowMs - backlogStartMs;
        }
        long startMs = suspensionStartMs;
        return startMs < nowMs - MAX_READ_DELAY_MS ? nowMs - getBacklogStartMs(startMs) : 0;
    }

    private long getBacklogStartMs(long delayStartMs) {
        return lastReadDelayEndMs >= delayStartMs - MAX_READ_DELAY_MS ? backlogStartMs : delayStartMs;
    }
}
