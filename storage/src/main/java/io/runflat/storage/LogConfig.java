package io.runflat.storage;

/**
 * Retention and segment limits of one log. A retention value of {@link #UNLIMITED} disables that limit.
 *
 * @param minCompactionLagMs {@link #UNLIMITED} if the log is never compacted
 */
public record LogConfig(
        long retentionMs, long retentionBytes, long segmentBytes, long segmentMs, long minCompactionLagMs) {
    public static final long UNLIMITED = -1;

    /** Describes a log that is never compacted. */
    public LogConfig(long retentionMs, long retentionBytes, long segmentBytes, long segmentMs) {
        this(retentionMs, retentionBytes, segmentBytes, segmentMs, UNLIMITED);
    }

    public boolean isCompacted() {
        return minCompactionLagMs != UNLIMITED;
    }
}
