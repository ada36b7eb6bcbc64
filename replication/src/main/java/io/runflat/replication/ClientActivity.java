package io.runflat.replication;

import io.runflat.common.Clock;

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
    private volatile long openTimeMs;
    private volatile boolean forwarded;
    private volatile boolean outputClosed;
    private volatile boolean closed;

    /** Records whether the broker reads the socket from now on. */
    public void setReading(boolean isReading, Clock clock) {
        if (isReading == (suspensionStartMs == NOT_SUSPENDED)) {
            return;
        }
        long nowMs = clock.getMonotonicMs();
        if (isReading && nowMs - suspensionStartMs > MAX_READ_DELAY_MS) {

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
     * refresh its metadata.
     */
    public void markForwarded() {
        forwarded = true;
    }

    public boolean hasForwardedBatch() {
        return forwarded;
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

    /** Returns whether the client may have closed the connection unnoticed since the monotonic {@code timeMs}. */
    public boolean hasReadDelaySince(long timeMs, long nowMs) {
        return suspensionStartMs < nowMs - MAX_READ_DELAY_MS || lastReadDelayEndMs >= timeMs;
    }
}
