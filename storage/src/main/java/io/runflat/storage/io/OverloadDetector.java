package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.storage.StorageConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the windows in which a disk that makes progress falls behind the live writes. A disk with spare bandwidth
 * reduces its backlog as soon as flushes are due, also after a stall. Guarded by its {@link WriteDeferral}.
 */
final class OverloadDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(OverloadDetector.class);

    private static final long WINDOW_NANOS = 1_000_000_000;
    private static final long STALL_NANOS = 500_000_000;

    /** Producers send a burst after a stall, so windows start this multiple of its duration later. */
    private static final int BURST_PER_STALL = 2;

    private static final long MAX_BURST_NANOS = 10_000_000_000L;

    /** A saturated disk delays commits for at least this share of a window, or its backlog ends the flushes' pacing. */
    private static final double MIN_SLOW_SHARE = 0.2;

    /** A backlog that falls by less than this share of the WAL's bytes is held only by backpressure. */
    private static final double MIN_DRAINED_SHARE = 0.05;

    /** The live share of the WAL's normal size at which flushes are no longer paced. */
    private static final double LATE_WAL_FRACTION = 0.8;

    private final Clock clock;
    private final StorageConfig.Memory memory;
    private final BackgroundBudget budget;
    private long lastCommitNanos;
    private long burstEndNanos;
    private long ignoredWalBytes;
    private long windowStartNanos;
    private long windowStartBacklogBytes;
    private long windowWalBytes;
    private long windowSlowNanos;
    private int overloadedCount;

    OverloadDetector(Clock clock, StorageConfig.Memory memory, BackgroundBudget budget) {
        this.clock = clock;
        this.memory = memory;
        this.budget = budget;
        this.lastCommitNanos = clock.getMonotonicNanos();
        this.burstEndNanos = lastCommitNanos;
        this.windowStartNanos = lastCommitNanos;
    }

    void recordCommit(int sizeBytes, long latencyNanos) {
        lastCommitNanos = clock.getMonotonicNanos();
        recordWait(latencyNanos, lastCommitNanos);
        ignoredWalBytes -= Math.min(ignoredWalBytes, sizeBytes);
        windowWalBytes += sizeBytes;
        windowSlowNanos += latencyNanos >= IoScheduler.SLOW_COMMIT_NANOS ? latencyNanos : 0;
    }

    /** Discards the evidence, and collects none until the WAL has written {@code sizeBytes} more. */
    void ignoreWalBytes(long sizeBytes) {
        ignoredWalBytes = sizeBytes;
        overloadedCount = 0;
    }

    /** Called several times per window. Returns the number of consecutive overloaded windows up to now. */
    int countOverloadedWindows(WriteBacklog backlog) {
        long nowNanos = clock.getMonotonicNanos();
        recordWait(backlog.backgroundStallNanos(), nowNanos);
        if (nowNanos < burstEndNanos || nowNanos - lastCommitNanos >= STALL_NANOS || ignoredWalBytes > 0) {
            overloadedCount = 0;
            startWindow(backlog, nowNanos);
        } else if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            overloadedCount = isOverloaded(backlog, nowNanos - windowStartNanos) ? overloadedCount + 1 : 0;
            LOGGER.debug(
                    "Write window: {}, walBytes={}, slowMs={}, overloadedCount={}",
                    backlog,
                    windowWalBytes,
                    windowSlowNanos / 1_000_000,
                    overloadedCount);
            startWindow(backlog, nowNanos);
        }
        return overloadedCount;
    }

    /** Returns whether the WAL and the checkpoint keep up, and no flush is due. */
    boolean isDrained(WriteBacklog backlog) {
        return backlog.flushBytes() <= memory.getFlushTargetBytes()
                && backlog.walFraction() < LATE_WAL_FRACTION
                && backlog.walBytes() <= MIN_DRAINED_SHARE * memory.getFlushTargetBytes();
    }

    private boolean isOverloaded(WriteBacklog backlog, long durationNanos) {
        boolean isSlow = windowSlowNanos >= MIN_SLOW_SHARE * durationNanos;
        long limitBytes = isSlow ? memory.getFlushTargetBytes() : memory.getPinnedLimitBytes() / 2;
        boolean isBacklogGrowing = backlog.flushBytes() > limitBytes
                && windowStartBacklogBytes - backlog.getTotalBytes() < MIN_DRAINED_SHARE * windowWalBytes;
        // With a late checkpoint, slow commits hold the producers back, and the backlog is in their buffers.
        boolean isCheckpointLate = isSlow && backlog.walFraction() >= LATE_WAL_FRACTION;
        return (isBacklogGrowing || isCheckpointLate) && budget.isAtMinimum();
    }

    private void recordWait(long waitNanos, long nowNanos) {
        if (waitNanos >= STALL_NANOS) {
            burstEndNanos = Math.max(burstEndNanos, nowNanos + Math.min(BURST_PER_STALL * waitNanos, MAX_BURST_NANOS));
        }
    }

    private void startWindow(WriteBacklog backlog, long nowNanos) {
        windowStartNanos = nowNanos;
        windowStartBacklogBytes = backlog.getTotalBytes();
        windowWalBytes = 0;
        windowSlowNanos = 0;
    }
}
