package io.runflat.storage.wal;

import io.runflat.common.Clock;
import io.runflat.common.FlappingBackoff;
import io.runflat.storage.file.CompressionBackoff;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a directory compresses. It skips frames while data does not compress. It suspends the compression of
 * frames and segments while the CPU, and not the disk, limits the write rate. Owned by the WAL loop, except where
 * noted.
 */
final class CompressionPolicy {
    private static final int MAX_SKIPPED_FRAMES = 31;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A slow disk gets no uncompressed data for this long. A rate cap causes flapping, which lengthen the period. */
    private static final long DISK_LIMIT_MS = 200;

    private static final int MAX_DISK_LIMIT_FACTOR = 128;
    private static final long FLAPPING_WINDOW_MS = 2_000;

    /** The highest usage of the process's cores, and the highest share of the WAL thread's time for compression. */
    private static final double MAX_CPU_USAGE = 0.9;

    private static final double MAX_COMPRESSION_SHARE = 0.5;

    /** A suspension costs disk space, so it must free at least this share of the cores. */
    private static final double MIN_SAVED_USAGE = 0.1;

    /** Above this share of the WAL thread's time in writes, the disk may be the limit. */
    private static final double MAX_WRITE_SHARE = 0.75;

    /** Data is compressed once in the WAL and once in a segment. */
    private static final int PASS_COUNT = 2;

    private final Clock clock;

    private final CompressionBackoff backoff = new CompressionBackoff(MAX_SKIPPED_FRAMES);

    private long windowStartNanos;
    private long windowStartCpuNanos;
    private long writeNanos;
    private long compressionCpuNanos;
    private long compressedBytes;
    private long skippedBytes;

    /** From the last window that compressed a frame. */
    private double cpuNanosPerByte;

    private final FlappingBackoff diskBackoff = new FlappingBackoff(MAX_DISK_LIMIT_FACTOR, FLAPPING_WINDOW_MS);
    private long diskLimitEndMs;
    private volatile long suspensionEndNanos;

    CompressionPolicy(Clock clock) {
        this.clock = clock;
        this.windowStartNanos = clock.getMonotonicNanos();
        this.windowStartCpuNanos = clock.getProcessCpuNanos();
        this.diskLimitEndMs = clock.getMonotonicMs();
        this.suspensionEndNanos = windowStartNanos;
    }

    /** Thread-safe. */
    boolean isSuspended() {
        return clock.getMonotonicNanos() - suspensionEndNanos < 0;
    }

    /** Called once per frame that compression could shorten. */
    boolean shouldCompress(int entryBytes) {
        if (backoff.skipAttempt()) {
            return false;
        }
        if (isSuspended()) {
            skippedBytes += entryBytes;
            return false;
        }
        return true;
    }

    void recordCompression(boolean succeeded, int entryBytes, long cpuNanos) {
        if (succeeded) {
            compressedBytes += entryBytes;
            compressionCpuNanos += cpuNanos;
        }
        backoff.recordAttempt(succeeded);
    }

    /** A wait for space in the WAL counts like a write. */
    void recordWait(long durationNanos) {
        writeNanos += durationNanos;
    }

    void recordWrite(long durationNanos) {
        writeNanos += durationNanos;
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            closeWindow(nowNanos);
        }
    }

    /** Estimates the window's load as if all of it had been compressed, so that a suspension does not end itself. */
    private void closeWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        long processCpuNanos = clock.getProcessCpuNanos();
        if (compressedBytes > 0) {
            cpuNanosPerByte = (double) compressionCpuNanos / compressedBytes;
        }
        double passNanos = cpuNanosPerByte * (compressedBytes + skippedBytes);
        double cpuNanos = processCpuNanos - windowStartCpuNanos + PASS_COUNT * cpuNanosPerByte * skippedBytes;
        long capacityNanos = clock.getCoreCount() * elapsedNanos;
        boolean saturatesCores =
                cpuNanos > MAX_CPU_USAGE * capacityNanos && PASS_COUNT * passNanos > MIN_SAVED_USAGE * capacityNanos;
        boolean saturatesThread = passNanos > MAX_COMPRESSION_SHARE * elapsedNanos;
        double delayNanos = saturatesCores ? PASS_COUNT * passNanos : passNanos;
        long nowMs = clock.getMonotonicMs();
        if (writeNanos > Math.max(MAX_WRITE_SHARE * elapsedNanos, delayNanos)) {
            diskBackoff.recordFailure(nowMs);
            diskLimitEndMs = nowMs + diskBackoff.scalePeriodMs(DISK_LIMIT_MS);
            diskBackoff.recordRecovery(diskLimitEndMs);
        }
        boolean suspends = (saturatesCores || saturatesThread) && nowMs >= diskLimitEndMs;
        // The suspension outlasts the next window, and expires if the WAL becomes idle.
        suspensionEndNanos = suspends ? nowNanos + 2 * WINDOW_NANOS : nowNanos;
        windowStartNanos = nowNanos;
        windowStartCpuNanos = processCpuNanos;
        writeNanos = 0;
        compressionCpuNanos = 0;
        compressedBytes = 0;
        skippedBytes = 0;
    }
}
