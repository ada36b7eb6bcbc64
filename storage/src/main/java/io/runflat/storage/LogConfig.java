package io.runflat.storage;

/**
 * Retention and segment limits of one log. A retention value of {@link #UNLIMITED} disables that limit.
 *
 * @param minCompactionLagMs {@link #UNLIMITED} if the log is never compacted
 * @param deferralLevel the lowest level at which small batches stay unsorted, or {@code NONE} if they never do
 */
public record LogConfig(
        long retentionMs,
        long retentionBytes,
        long segmentBytes,
        long segmentMs,
        long minCompactionLagMs,
        DeferralLevel deferralLevel) {
    public static final long UNLIMITED = -1;

    /** Describes a log that is never compacted. */
    public LogConfig(long retentionMs, long retentionBytes, long segmentBytes, long segmentMs) {
        this(retentionMs, retentionBytes, segmentBytes, segmentMs, UNLIMITED);
    }

    /** Describes a log that is deferred like a follower's, unless it is compacted. */
    public LogConfig(
            long retentionMs, long retentionBytes, long segmentBytes, long segmentMs, long minCompactionLagMs) {
        this(
                retentionMs,
                retentionBytes,
                segmentBytes,
                segmentMs,
                minCompactionLagMs,
                minCompactionLagMs == UNLIMITED ? DeferralLevel.FOLLOWERS : DeferralLevel.NONE);
    }

    public boolean isCompacted() {
        return minCompactionLagMs != UNLIMITED;
    }
}
