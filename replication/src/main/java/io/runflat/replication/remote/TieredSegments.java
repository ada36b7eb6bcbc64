package io.runflat.replication.remote;

import io.runflat.metadata.TopicConfig;

/** The segment limits of a tiered log. A replica evicts whole segments, so they end earlier than the topic demands. */
public final class TieredSegments {
    private static final long MAX_SIZE_BYTES = 128 << 20;
    private static final long MIN_AGE_MS = 1_000;

    private TieredSegments() {}

    public static long getMaxSizeBytes(TopicConfig config) {
        return Math.min(config.segmentBytes(), MAX_SIZE_BYTES);
    }

    public static long getMaxAgeMs(TopicConfig config) {
        long retentionMs = config.getLocalRetentionMs();
        return retentionMs < 0 ? config.segmentMs() : Math.min(config.segmentMs(), Math.max(MIN_AGE_MS, retentionMs));
    }
}
