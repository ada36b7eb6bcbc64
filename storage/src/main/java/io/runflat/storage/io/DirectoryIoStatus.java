package io.runflat.storage.io;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.storage.VolumeSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The health and lifecycle flags of a directory. Thread-safe. */
public final class DirectoryIoStatus {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryIoStatus.class);

    /** Longer than the retry interval of a write, so the directory stays full while the retries fail. */
    private static final int FULL_CHECKS_AFTER_ERROR = 5;

    private final Path path;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final AtomicInteger remainingFullChecks = new AtomicInteger();
    private volatile boolean full;
    private final AtomicLong spareBytes = new AtomicLong(-1);
    private volatile long backlogLimitBytes;
    private volatile boolean usageNeeded;
    private volatile VolumeSpace volumeSpace = VolumeSpace.UNKNOWN;
    private volatile boolean mostlyUsed;
    private volatile boolean degraded;
    private volatile boolean closed;

    DirectoryIoStatus(Path path) {
        this.path = path;
    }

    Path getPath() {
        return path;
    }

    public DirectoryHealth getHealth() {
        if (failure.isDone()) {
            return DirectoryHealth.FAILED;
        }
        if (full) {
            return DirectoryHealth.FULL;
        }
        return degraded ? DirectoryHealth.DEGRADED : DirectoryHealth.HEALTHY;
    }

    /** Returns whether the directory has failed or is closed. It then starts no file operation. */
    public boolean isStopped() {
        return closed || failure.isDone();
    }

    public boolean isFull() {
        return full;
    }

    /** Never completes normally. */
    public CompletableFuture<Void> getFailure() {
        return failure;
    }

    public void failDirectory(IOException cause) {
        if (failure.completeExceptionally(cause)) {
            CodeProbes.recordHit("storage.directory_failed");
            LOGGER.error(
                    "Data directory {} failed and stays offline. Repair or replace the disk and restart the broker",
                    path,
                    cause);
        }
    }

    /** Records that an operation ended with ENOSPC. */
    public void recordDiskFull() {
        CodeProbes.recordHit("storage.write_without_space");
        remainingFullChecks.set(FULL_CHECKS_AFTER_ERROR);
        setFull(true);
    }

    public boolean hasRecentDiskFullError() {
        return remainingFullChecks.get() > 0;
    }

    /** Records the result of the periodic free space check. */
    public void recordSpaceCheck(boolean belowReserve) {
        boolean recentError = remainingFullChecks.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
        setFull(belowReserve || recentError);
    }

    /** See {@link io.runflat.storage.DataDirectory#hasSpareSpace}. */
    public boolean hasSpareSpace() {
        return spareBytes.get() >= 0;
    }

    public long getSpareBytes() {
        return spareBytes.get();
    }

    public void setSpareBytes(long sizeBytes) {
        spareBytes.set(sizeBytes);
    }

    /** See {@link io.runflat.storage.DataDirectory#getBacklogLimitBytes}. */
    public long getBacklogLimitBytes() {
        return backlogLimitBytes;
    }

    public void setBacklogLimitBytes(long sizeBytes) {
        backlogLimitBytes = sizeBytes;
    }

    /** Counts a write before the next space check does, so that a fast copy cannot fill the directory meanwhile. */
    public void consumeSpareBytes(long sizeBytes) {
        spareBytes.addAndGet(-sizeBytes);
    }

    /** Returns whether the last check found more than 80% of the volume in use. */
    public boolean isMostlyUsed() {
        return mostlyUsed;
    }

    /** Only a directory with a tiered log needs {@link #isMostlyUsed}. */
    public void requestUsageChecks() {
        usageNeeded = true;
    }

    public VolumeSpace getVolumeSpace() {
        return volumeSpace;
    }

    public void recordUsage(long usableBytes, long totalBytes) {
        volumeSpace = new VolumeSpace(usableBytes, totalBytes);
        mostlyUsed = usageNeeded && usableBytes < totalBytes / 5;
    }

    public void setDegraded(boolean value) {
        degraded = value;
    }

    public void markClosed() {
        closed = true;
    }

    private void setFull(boolean value) {
        if (full != value) {
            full = value;
            CodeProbes.recordHit(value ? "storage.directory_full" : "storage.directory_full_cleared");
            LOGGER.warn(
                    "Data directory {} {}",
                    path,
                    value
                            ? "is full and refuses appends. Lower the retention, delete a topic or add space"
                            : "has free space again");
        }
    }
}
