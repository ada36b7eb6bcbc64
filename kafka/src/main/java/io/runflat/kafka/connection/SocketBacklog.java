package io.runflat.kafka.connection;

import io.runflat.common.Clock;
import io.runflat.replication.ClientActivity;
import java.util.concurrent.TimeUnit;

/**
 * The input that has accumulated in a socket during a pause or a suspension of reads. It can take many reads, all of
 * which have the age of the first. Owned by the connection's loop.
 */
final class SocketBacklog {
    /**
     * Exceeds Linux's default limits of both socket buffers together, so input is newer than the read that precedes it
     * by this much.
     */
    static final int MAX_BYTES = 16 << 20;

    /**
     * Half of Linux's initial receive window. Behind a larger backlog, more input may have waited in the client's send
     * buffer.
     */
    private static final int MIN_WINDOW_BYTES = 32 << 10;

    /**
     * Covers the round trips in which that input arrives. The pauses of a client that sends new requests soon add up to
     * it.
     */
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Input that is read this soon after a suspension was already in the socket. */
    private static final long MAX_POLL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A shorter suspension of reads is not reported as a delay. */
    private static final long MAX_READ_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(ClientActivity.MAX_READ_DELAY_MS);

    private boolean active;
    private boolean lastBufferFull;
    private long startNanos;
    private long firstReadNanos;
    private long lastReadNanos;
    private long readByteCount;
    private boolean reading = true;
    private long readableSinceNanos;

    /** Whether a suspension has ended since the first read. */
    private boolean wasSuspended;

    /** For how long in total the broker has waited for input since the first read. */
    private long idleNanos;

    /** The suspension that followed the last read that emptied the socket. */
    private long suspensionNanos;

    /** The bytes since that read. */
    private long queuedByteCount;

    /** Records whether the broker reads the socket from now on. */
    void setReading(boolean isReading, Clock clock) {
        if (isReading && !reading) {
            readableSinceNanos = clock.getMonotonicNanos();
            wasSuspended = true;
        }
        reading = isReading;
    }

    /**
     * Records one read of the socket, before any decryption.
     *
     * @param delayNanos for how long the broker has not polled the socket, or 0
     * @param continuesFrame whether the previous input ended inside a request, whose rest may have waited for the
     *     receive window
     */
    void recordRead(long nowNanos, long delayNanos, int byteCount, boolean isBufferFull, boolean continuesFrame) {
        if (reading && !lastBufferFull) {
            suspensionNanos = readableSinceNanos - lastReadNanos;
            queuedByteCount = 0;
            idleNanos += Math.max(nowNanos - delayNanos - readableSinceNanos, 0);
        }
        boolean followsFullBuffer = lastBufferFull && nowNanos - delayNanos - lastReadNanos <= MAX_READ_GAP_NANOS;
        boolean refillsWindow = !lastBufferFull && readByteCount >= MIN_WINDOW_BYTES && idleNanos <= MAX_IDLE_NANOS;
        boolean continuesBacklog = active && (followsFullBuffer || refillsWindow || continuesFrame);
        if (!continuesBacklog || readByteCount >= MAX_BYTES) {
            idleNanos = 0;
            suspensionNanos = 0;
            boolean waitedInSuspension = readByteCount > 0
                    && (lastBufferFull || isBufferFull)
                    && readableSinceNanos != lastReadNanos
                    && nowNanos - delayNanos - readableSinceNanos <= MAX_POLL_LATENCY_NANOS;
            long waitNanos = waitedInSuspension ? Math.max(delayNanos, nowNanos - lastReadNanos) : delayNanos;
            if (continuesBacklog && wasSuspended) {
                // The suspensions have refilled the socket.
                waitNanos = Math.max(waitNanos, nowNanos - firstReadNanos);
            }
            wasSuspended = false;
            active = waitNanos > 0;
            startNanos = nowNanos - waitNanos;
            firstReadNanos = nowNanos;
            readByteCount = 0;
        }
        readByteCount += byteCount;
        queuedByteCount += byteCount;
        if (!isBufferFull && queuedByteCount < MIN_WINDOW_BYTES) {
            // The window was open throughout the suspension, so the client had nothing more to send.
            idleNanos += suspensionNanos;
            suspensionNanos = 0;
        }
        lastReadNanos = nowNanos;
        readableSinceNanos = nowNanos;
        lastBufferFull = isBufferFull;
    }

    /** Returns for how long the input of the last read may have waited, or 0 if it is not part of a backlog. */
    long getDelayNanos(long nowNanos) {
        return active ? nowNanos - startNanos : 0;
    }

    /** Returns whether the kernel's last receive time is also when the client sent the last byte of the last read. */
    boolean isSendTimeOfLastByte(long receiveTimeNanos) {
        return !lastBufferFull && (!active || receiveTimeNanos - firstReadNanos <= 0);
    }
}
