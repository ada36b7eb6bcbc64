package io.runflat.replication;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a replica last received a client's batch, and its log end during the last gap between two batches. Owned by the
 * shard's loop.
 */
public final class AppendTimes {
    /** A pause of the broker leaves a gap, which the batches that follow it must not replace at once. */
    private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Gap(long startNanos, long endNanos, int leaderEpoch, long logEndOffset) {}

    private long lastAppendNanos = Long.MIN_VALUE;
    private @Nullable Gap lastGap;

    /** Call before {@code partition} appends the batch. */
    public void recordAppend(Partition partition, long nowNanos) {
        if (lastAppendNanos < nowNanos - MIN_GAP_NANOS && partition.isEpochMarkerCommitted()) {
            lastGap =
                    new Gap(lastAppendNanos, nowNanos, partition.getInfo().leaderEpoch(), partition.getLogEndOffset());
        }
        lastAppendNanos = nowNanos;
    }

    /** Implements {@link Partition#findEndOffsetBetween}. */
    public long findEndOffsetBetween(Partition leader, long fromNanos, long toNanos) {
        Gap gap = lastGap;
        if (gap != null
                && gap.endNanos() > fromNanos
                && gap.startNanos() <= toNanos
                && gap.leaderEpoch() == leader.getInfo().leaderEpoch()) {
            return Math.min(gap.logEndOffset(), leader.getHighWatermark());
        }
        return lastAppendNanos <= toNanos ? leader.getHighWatermark() : Partition.UNKNOWN_OFFSET;
    }
}
