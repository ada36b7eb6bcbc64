package io.runflat.storage.log;

import io.runflat.common.TopicId;
import io.runflat.storage.StorageConfig;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a directory's memory for producer rows among its topics. A topic may hold as many rows as remain free. One
 * topic therefore gets at most half of the capacity, and some always remains for the others. Thread-safe.
 */
public final class ProducerQuota {
    /** Sets the number of rows that a topic may hold even when none is free. */
    private static final int MIN_SHARE_DIVISOR = 1_000;

    private final long maxTopicRowCount;
    private final long retainedRowCount;
    private final Map<TopicId, Long> rowCounts = new HashMap<>();

    /**
     * Followers accept any producer. What a topic thus holds beyond its maximum does not count against other topics.
     */
    private long chargedRowCount;

    public ProducerQuota(StorageConfig.Memory memory) {
        this.maxTopicRowCount = memory.maxProducerCount();
        this.retainedRowCount = memory.retainedProducerCount();
    }

    synchronized void addRows(TopicId topicId, long rowCountChange) {
        long previousCount = getRowCount(topicId);
        long rowCount = previousCount + rowCountChange;
        rowCounts.compute(topicId, (_, _) -> rowCount == 0 ? null : rowCount);
        chargedRowCount += Math.min(rowCount, maxTopicRowCount) - Math.min(previousCount, maxTopicRowCount);
    }

    synchronized boolean hasCapacity(TopicId topicId) {
        return getRowCount(topicId) < getLimit();
    }

    synchronized boolean isNearLimit(TopicId topicId) {
        return getRowCount(topicId) > getLimit() / 2;
    }

    /** Returns whether there are so few rows that those of expired producers can stay. */
    synchronized boolean canRetainExpiredRows() {
        return chargedRowCount <= retainedRowCount;
    }

    /**
     * Returns how many copies of each row the logs may keep across elections. All copies add a quarter to the limit.
     */
    synchronized double getInheritedRowFactor() {
        return maxTopicRowCount / 2.0 / Math.max(1, chargedRowCount);
    }

    private long getRowCount(TopicId topicId) {
        return rowCounts.getOrDefault(topicId, 0L);
    }

    private long getLimit() {
        long freeRowCount = 2 * maxTopicRowCount - chargedRowCount;
        boolean hasReserve = freeRowCount > -maxTopicRowCount / 4;
        return hasReserve ? Math.max(freeRowCount, maxTopicRowCount / MIN_SHARE_DIVISOR) : 0;
    }
}
