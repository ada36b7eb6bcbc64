package io.runflat.replication;

import static io.runflat.replication.PartitionStatus.UNKNOWN_OFFSET;

/**
 * The offsets that a replica may show to clients. Each is {@link PartitionStatus#UNKNOWN_OFFSET} while it may be lower
 * than one that clients have seen.
 *
 * @param logStartOffset on a leader, {@link ReadablePartition#getCommittedLogStartOffset}
 * @param highWatermark unknown on a leader until its epoch marker is committed
 * @param lastStableOffset the first offset of the oldest open transaction, between the other two
 */
public record ReadBounds(long logStartOffset, long highWatermark, long lastStableOffset) {
    /**
     * @param stableOffset the result of {@link ReadablePartition#getStableOffset}
     * @param committedStartOffset a log start that no election lowers, or unknown
     */
    public static long computeLastStableOffset(long stableOffset, long localStartOffset, long committedStartOffset) {
        if (stableOffset >= localStartOffset) {
            return stableOffset;
        }
        // Retention has passed the first offset of an open transaction.
        return committedStartOffset == UNKNOWN_OFFSET ? UNKNOWN_OFFSET : Math.max(stableOffset, committedStartOffset);
    }

    public boolean hasHighWatermark() {
        return highWatermark != UNKNOWN_OFFSET;
    }

    public ReadBounds removeHighWatermark() {
        return new ReadBounds(logStartOffset, UNKNOWN_OFFSET, UNKNOWN_OFFSET);
    }
}
