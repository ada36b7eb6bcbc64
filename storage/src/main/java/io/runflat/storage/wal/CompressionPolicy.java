package io.runflat.storage.wal;

import io.runflat.common.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Decides which frames to compress. It skips data that did not compress, and bursts that the disk takes faster than the
 * compressor. Owned by the WAL loop.
 */
final class CompressionPolicy {
    private static final int MAX_SKIPPED_FRAMES = 31;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int SUSPENDED_WINDOW_COUNT = 20;

    private final Clock clock;

    /** After each failure to compress, about twice as many frames are not even sampled. */
    private int backoffFrameCount;

    private int remainingBackoffFrameCount;
    private long windowStartNanos;
    private long compressionNanos;
    private long writeNanos;
    private long entryBytes;
    private long suspensionEndNanos;

    /** The cost of compressing and writing in the window that began the suspension. */
    private double compressedNanosPerByte;

    CompressionPolicy(Clock clock) {
        this.clock = clock;
        this.windowStartNanos = clock.getMonotonicNanos();
        this.suspensionEndNanos = windowStartNanos;
    }

    /** Called once per frame that compression could shorten. */
    boolean shouldCompress() {
        if (remainingBackoffFrameCount > 0) {
            remainingBackoffFrameCount--;
            return false;
        }
        return !isSuspended();
    }

    void recordCompression(boolean succeeded, long durationNanos) {
        compressionNanos += durationNanos;
        remainingBackoffFrameCount = succeeded ? 0 : backoffFrameCount;
        backoffFrameCount = succeeded ? 0 : Math.min(2 * backoffFrameCount + 1, MAX_SKIPPED_FRAMES);
    }

    /** {@code uncompressedBytes} is the size of the frame's entries. */
    void recordWrite(int uncompressedBytes, long durationNanos) {
        entryBytes += uncompressedBytes;
        writeNanos += durationNanos;
        long nowNanos = clock.getMonotonicNanos();
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < WINDOW_NANOS) {
            return;
        }
        double nanosPerByte = (double) (compressionNanos + writeNanos) / Math.max(1, entryBytes);
        if (compressionNanos > elapsedNanos / 2) {
            compressedNanosPerByte = nanosPerByte;
            suspensionEndNanos = nowNanos + SUSPENDED_WINDOW_COUNT * WINDOW_NANOS;
        } else if (nanosPerByte > compressedNanosPerByte || writeNanos < elapsedNanos / 8) {
            // The disk is the slower one, or the burst has ended.
            suspensionEndNanos = nowNanos;
        }
        windowStartNanos = nowNanos;
        compressionNanos = 0;
        writeNanos = 0;
        entryBytes = 0;
    }

    private boolean isSuspended() {
        return windowStartNanos - suspensionEndNanos < 0;
    }
}
