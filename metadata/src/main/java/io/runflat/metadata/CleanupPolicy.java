package io.runflat.metadata;

/** A topic's {@code cleanup.policy} and the settings of compaction. */
public record CleanupPolicy(
        boolean deletes, boolean compacts, long deleteRetentionMs, long minLagMs, long maxLagMs, double minDirtyRatio) {
    static CleanupPolicy parsePolicy(TopicConfig config) {
        return new CleanupPolicy(
                config.getValue(TopicSetting.CLEANUP_POLICY).contains("delete"),
                config.isCompacted(),
                Long.parseLong(config.getValue(TopicSetting.DELETE_RETENTION_MS)),
                Long.parseLong(config.getValue(TopicSetting.MIN_COMPACTION_LAG_MS)),
                Long.parseLong(config.getValue(TopicSetting.MAX_COMPACTION_LAG_MS)),
                Double.parseDouble(config.getValue(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO)));
    }

    /**
     * A record waits for its flush, for the end of its segment, and for compaction. Each wait gets a third of the
     * maximum lag.
     */
    public long getMaxWaitMs() {
        return compacts && maxLagMs != Long.MAX_VALUE ? Math.max(1, maxLagMs / 3) : Long.MAX_VALUE;
    }
}
