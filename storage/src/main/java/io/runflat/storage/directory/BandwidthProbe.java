package io.runflat.storage.directory;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a degraded disk can carry its former write rate. A throttled disk is fast again as soon as its load has
 * moved away, so latency alone would bring that load back. Owned by the health monitor's loop.
 */
final class BandwidthProbe {
    private static final String FILE_NAME = "probe";
    private static final double RATE_SMOOTHING_MS = 10_000;

    /**
     * A disk that stays slower is admitted again once the required rate has decayed, since the load may have fallen.
     */
    private static final double REQUIRED_RATE_HALF_LIFE_MS = 300_000;

    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The writes are spread over this time, so that they do not disturb volumes on the same device. */
    private static final long PACING_NANOS = PROBE_TIMEOUT_NANOS / 5 * 4;

    private static final long RETRY_INTERVAL_NANOS = 2 * PROBE_TIMEOUT_NANOS;

    private final DirectoryContext context;
    private final Path file;
    private final int writeBytes;
    private double requiredBytesPerSecond;
    private long lastWrittenBytes;
    private @Nullable Attempt attempt;

    /** Used on the background loop. */
    private @Nullable ByteBuffer buffer;

    BandwidthProbe(DirectoryContext context) {
        this.context = context;
        this.file = context.path().resolve(FILE_NAME);
        this.writeBytes = context.config().segments().ioBytes();
    }

    /** Learns the rate only while {@code keepsUp}, because a slow disk's rate is below the demand. */
    void recordTick(long elapsedMs, boolean keepsUp) {
        long writtenBytes = context.scheduler().getWrittenBytes();
        if (keepsUp && elapsedMs > 0) {
            double bytesPerSecond = (writtenBytes - lastWrittenBytes) * 1000.0 / elapsedMs;
            requiredBytesPerSecond +=
                    (bytesPerSecond - requiredBytesPerSecond) * Math.min(1, elapsedMs / RATE_SMOOTHING_MS);
        } else {
            requiredBytesPerSecond *= Math.pow(0.5, elapsedMs / REQUIRED_RATE_HALF_LIFE_MS);
        }
        lastWrittenBytes = writtenBytes;
    }

    /**
     * Returns true once a recent attempt has written one second of load within a second. Otherwise starts one if due.
     */
    boolean confirmBandwidth() {
        long nowNanos = context.clock().getMonotonicNanos();
        int writeCount = (int) (requiredBytesPerSecond / writeBytes);
        if (attempt != null && nowNanos - attempt.startNanos >= RETRY_INTERVAL_NANOS) {
            attempt = null;
        }
        if (attempt == null && writeCount > 0) {
            CodeProbes.recordHit("storage.bandwidth_probe");
            attempt = new Attempt(nowNanos, writeCount);
            context.background().submitTask(0, attempt::writeNextBlock);
        }
        return attempt == null || attempt.passed;
    }

    /** Runs on the background loop, one write per task. */
    private final class Attempt {
        private final long startNanos;
        private final int writeCount;
        private int completedCount;
        private volatile boolean passed;

        Attempt(long startNanos, int writeCount) {
            this.startNanos = startNanos;
            this.writeCount = writeCount;
        }

        void writeNextBlock() throws IOException {
            if (buffer == null) {
                buffer = Blocks.allocateBuffer(writeBytes);
            }
            try (FileHandle handle = context.fileSystem().openFile(file, OpenMode.DIRECT_SYNC_WRITE)) {
                handle.write(buffer.clear(), 0);
            }
            completedCount++;
            long elapsedNanos = context.clock().getMonotonicNanos() - startNanos;
            if (elapsedNanos <= PROBE_TIMEOUT_NANOS && completedCount < writeCount) {
                context.background()
                        .submitTask(
                                Math.max(0, PACING_NANOS * completedCount / writeCount - elapsedNanos),
                                this::writeNextBlock);
            } else {
                context.fileSystem().deleteIfExists(file);
                passed = elapsedNanos <= PROBE_TIMEOUT_NANOS;
            }
        }
    }
}
