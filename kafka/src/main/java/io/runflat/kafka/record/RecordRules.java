package io.runflat.kafka.record;

import io.runflat.common.Clock;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;

/** What a topic's settings require of each produced record. Both timestamp limits are inclusive. */
public record RecordRules(boolean requiresKey, long minTimestampMs, long maxTimestampMs) {
    public static final RecordRules NONE = new RecordRules(false, Long.MIN_VALUE, Long.MAX_VALUE);

    private static final RecordRules KEY_ONLY = new RecordRules(true, Long.MIN_VALUE, Long.MAX_VALUE);
    private static final long NO_TIMESTAMP = -1;

    public static RecordRules createRules(TopicConfig config, Clock clock) {
        long beforeMs = config.getLimit(TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS);
        long afterMs = config.getLimit(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS);
        if (config.logAppendTime() || (beforeMs == Long.MAX_VALUE && afterMs == Long.MAX_VALUE)) {
            return config.isCompacted() ? KEY_ONLY : NONE;
        }
        long nowMs = Math.max(0, clock.getWallClockMs());
        return new RecordRules(
                config.isCompacted(), nowMs - beforeMs, nowMs + Math.min(afterMs, Long.MAX_VALUE - nowMs));
    }

    boolean allowsTimestamp(long timestampMs) {
        return (timestampMs >= minTimestampMs && timestampMs <= maxTimestampMs) || timestampMs == NO_TIMESTAMP;
    }
}
