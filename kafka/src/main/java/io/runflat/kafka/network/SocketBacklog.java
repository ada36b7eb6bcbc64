package io.runflat.kafka.network;

import io.runflat.replication.ClientActivity;
import java.util.concurrent.TimeUnit;

/**
 * The input that has accumulated in a socket during a pause or a suspension of reads. It can take many reads, all of which have the age
 * of the first. Owned by the connection's loop.
 */
final class SocketBacklog {
    /** Exceeds Linux's default limits of both socket buffers together. It ends the backlog of a client that keeps its socket full. */
    static final int MAX_BYTES = 16 << 20;

    /** Half of Linux's initial receive window. Behind a larger backlog, more input may have waited in the client's send buffer. */
    private static final int MIN_WINDOW_BYTES = 32 << 10;

    /** A shorter suspension of reads is not reported as a delay. */
    private static final long MAX_READ_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(ClientActivity.MAX_READ_DELAY_MS);

    private boolean active;
    private boolean lastBufferFull;
    private long startNanos;
    private long firstReadNanos;
    private long lastReadNanos;
    private long readByteCount;

    /**
     * Records one read of the socket, before any decryption.
     *
     * @param delayNanos for how long the broker has not polled the socket, or 0
     * @param continuesFrame whether the previous input ended inside a request, whose rest may have waited for the receive window
     */
    void recordRead(long nowNanos, long delayNanos, int byteCount, boolean isBufferFull, boolean continuesFrame) {
        boolean mayHaveLeftInput = lastBufferFull || (delayNanos > 0 && readByteCount >= MIN_WINDOW_BYTES);
        boolean continuesInput = mayHaveLeftInput && nowNanos - delayNanos - lastReadNanos <= MAX_READ_GAP_NANOS;
        if (!active || !(continuesInput || continuesFrame) || readByteCount >= MAX_BYTES) {
            active = delayNanos > 0;
            startNanos = nowNanos - delayNanos;
            firstReadNanos = nowNanos;
            readByteCount = 0;
        }
        readByteCount += byteCount;
        lastReadNanos = nowNanos;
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
