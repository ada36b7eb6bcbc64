package io.runflat.kafka.connection;

import io.runflat.common.SocketPollTracker;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The last time at which the broker had read all that a client had sent. Input that accumulates during a pause or a
 * suspension of reads can take many reads, all of which date from that time. A parameter {@code polledNanos} is
 * {@link SocketPollTracker#getPolledTimeNanos}. Owned by the connection's loop.
 */
final class SocketBacklog {
    /** Four times Linux's default limit. The broker cannot query the client's socket. */
    static final int MAX_SEND_BUFFER_BYTES = 16 << 20;

    /**
     * Half of Linux's initial receive window. Behind a larger backlog, more input may have waited in the client's send
     * buffer.
     */
    private static final int MIN_WINDOW_BYTES = 32 << 10;

    /**
     * Covers the round trips in which that input arrives. The pauses of a client that sends new requests soon add up to
     * it.
     */
    private static final long MAX_REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final IntSupplier receiveBufferBytes;

    /** The client has sent the input of the last read, and all later input, after this time. */
    private long startNanos;

    /** Whether the last read was later than the resolution of {@link #startNanos}. */
    private boolean isDelayed;

    private boolean reading = true;
    private boolean lastBufferFull;

    /** Whether the last read emptied the socket, and no suspension has followed. */
    private boolean isDrained = true;

    private long lastReadNanos;

    /** The last read, or the end of a later suspension. */
    private long readableSinceNanos;

    /** The first read of the backlog, or of its last {@link #bufferedByteCount} bytes. */
    private long firstReadNanos;

    private long bufferedByteCount;
    private boolean mayHaveFilledWindow;

    /** For how long in total the client has sent nothing into an open window since {@link #startNanos}. */
    private long idleNanos;

    /** The suspension that followed the last read that emptied the socket. */
    private long suspensionNanos;

    /** The bytes since that read. */
    private long queuedByteCount;

    /** {@code receiveBufferBytes} returns the socket's current limit, which the kernel raises with the throughput. */
    SocketBacklog(long nowNanos, IntSupplier receiveBufferBytes) {
        this.receiveBufferBytes = receiveBufferBytes;
        this.lastReadNanos = nowNanos;
        this.readableSinceNanos = nowNanos;
    }

    /** Records whether the broker reads the socket from now on. */
    void setReading(boolean isReading, long nowNanos, long polledNanos) {
        if (isReading && !reading) {
            readableSinceNanos = nowNanos;
            isDrained = false;
        } else if (!isReading && reading) {
            advanceStart(polledNanos);
        }
        reading = isReading;
    }

    /** Records one read of the socket, before any decryption. */
    void recordRead(long nowNanos, long polledNanos, int byteCount, boolean isBufferFull) {
        if (reading && !lastBufferFull) {
            suspensionNanos = readableSinceNanos - lastReadNanos;
            queuedByteCount = 0;
            idleNanos += Math.max((isLate(polledNanos, nowNanos) ? polledNanos : nowNanos) - readableSinceNanos, 0);
        } else if (reading) {
            idleNanos += Math.max(polledNanos - readableSinceNanos, 0);
        }
        advanceStart(polledNanos);
        if (exceedsSocketBuffers()) {
            startNanos = firstReadNanos;
            bufferedByteCount = 0;
        }
        if (bufferedByteCount == 0) {
            firstReadNanos = nowNanos;
        }
        bufferedByteCount += byteCount;
        queuedByteCount += byteCount;
        isDelayed = isLate(startNanos, nowNanos);
        mayHaveFilledWindow |= isDelayed && bufferedByteCount >= MIN_WINDOW_BYTES;
        if (!isBufferFull && queuedByteCount < MIN_WINDOW_BYTES) {
            // The window was open throughout the suspension, so the client had nothing more to send.
            idleNanos += suspensionNanos;
            suspensionNanos = 0;
        }
        lastReadNanos = nowNanos;
        readableSinceNanos = nowNanos;
        lastBufferFull = isBufferFull;
        isDrained = !isBufferFull;
    }

    /** Returns for how long the input of the last read may have waited, or 0 if that is below the resolution. */
    long getDelayNanos(long nowNanos) {
        return isDelayed ? nowNanos - startNanos : 0;
    }

    /** Returns whether the kernel's last receive time is also when the client sent the last byte of the last read. */
    boolean isSendTimeOfLastByte(long receiveTimeNanos) {
        return !lastBufferFull && (!isDelayed || receiveTimeNanos - firstReadNanos <= 0);
    }

    /** Returns whether the last poll has found no input, or a later read has left none. */
    boolean wasEmptyAfter(long polledNanos) {
        return reading && (polledNanos - readableSinceNanos > 0 || (isDrained && !mayHaveFilledWindow));
    }

    /** Ends the backlog if the socket was empty at or after {@code polledNanos}, and the window blocked no input. */
    private void advanceStart(long polledNanos) {
        // A poll without a read shows an empty socket. The rest of a full buffer may follow in a later task.
        boolean hasEmptyPoll =
                lastBufferFull ? isLate(readableSinceNanos, polledNanos) : polledNanos - readableSinceNanos > 0;
        boolean wasEmpty = reading && (isDrained || hasEmptyPoll);
        if (wasEmpty && (!mayHaveFilledWindow || idleNanos > MAX_REFILL_NANOS)) {
            startNanos = polledNanos;
            bufferedByteCount = 0;
            mayHaveFilledWindow = false;
            idleNanos = 0;
            suspensionNanos = 0;
        }
    }

    /** Returns whether the client cannot have written the next byte before {@link #firstReadNanos}. */
    private boolean exceedsSocketBuffers() {
        return bufferedByteCount >= MAX_SEND_BUFFER_BYTES
                && bufferedByteCount - MAX_SEND_BUFFER_BYTES >= receiveBufferBytes.getAsInt();
    }

    private static boolean isLate(long earliestNanos, long nowNanos) {
        return nowNanos - earliestNanos > SocketPollTracker.RESOLUTION_NANOS;
    }
}
