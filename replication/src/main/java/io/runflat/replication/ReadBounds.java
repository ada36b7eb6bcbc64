package io.runflat.replication;

/**
 * The offsets that a replica may show to clients. Each is {@link PartitionStatus#UNKNOWN_OFFSET} while it may be lower
 * than one that clients have seen.
 *
 * @param logStartOffset on a leader, {@link ReadablePartition#getCommittedLogStartOffset}
 * @param highWatermark unknown on a leader until its epoch marker is committed
 */
public record ReadBounds(long logStartOffset, long highWatermark) {
    public boolean hasHighWatermark() {
        return highWatermark != PartitionStatus.UNKNOWN_OFFSET;
    }

    public ReadBounds removeHighWatermark() {
        return new ReadBounds(logStartOffset, PartitionStatus.UNKNOWN_OFFSET);
    }
}
