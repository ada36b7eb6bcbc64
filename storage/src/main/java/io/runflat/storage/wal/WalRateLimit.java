package io.runflat.storage.wal;

import java.util.function.LongSupplier;

/**
 * The rate at which the WAL's remaining space outlasts a checkpoint. On an overloaded disk, an unlimited WAL takes the
 * bandwidth that the checkpoint needs, fills up, and then commits nothing until the checkpoint ends. Thread-safe.
 *
 * <p>Durations exclude the pauses between paced writes. Those show that the disk has time to spare, and they grow when
 * the WAL slows.
 */
public final class WalRateLimit {
    /**
     * The space must last this many times the duration of the previous or the running checkpoint, whichever is longer.
     */
    private static final int DURATION_FACTOR = 2;

    private static final double NANOS_PER_SECOND = 1e9;

    private final LongSupplier unpacedNanos;
    private final long capacityBytes;
    private boolean checkpointRunning;
    private long checkpointStartNanos;
    private long previousDurationNanos;
    private volatile long bytesPerSecond = Long.MAX_VALUE;

    WalRateLimit(LongSupplier unpacedNanos, long capacityBytes) {
        this.unpacedNanos = unpacedNanos;
        this.capacityBytes = capacityBytes;
    }

    public synchronized void recordCheckpointStart() {
        checkpointRunning = true;
        checkpointStartNanos = unpacedNanos.getAsLong();
    }

    public synchronized void recordCheckpointEnd() {
        checkpointRunning = false;
        previousDurationNanos = unpacedNanos.getAsLong() - checkpointStartNanos;
    }

    /** The rate as of the last commit, whether or not the WAL is held to it. */
    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /**
     * Recomputes the rate. Returns whether the WAL is held to it: during a checkpoint, with less than half of its space
     * left.
     */
    synchronized boolean updateRate(long remainingBytes) {
        long runningNanos = checkpointRunning ? unpacedNanos.getAsLong() - checkpointStartNanos : 0;
        long durationNanos = Math.max(1, Math.max(previousDurationNanos, runningNanos));
        bytesPerSecond = Math.max(1, (long) (NANOS_PER_SECOND * remainingBytes / (DURATION_FACTOR * durationNanos)));
        return checkpointRunning && remainingBytes < capacityBytes / 2;
    }
}
