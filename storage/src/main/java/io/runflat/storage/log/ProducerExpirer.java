package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.TopicId;
import io.runflat.storage.StorageConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the producer rows of one shard's logs to the {@link ProducerQuota}, and removes those of idle producers.
 * Owned by the shard's event loop.
 */
final class ProducerExpirer {
    /** Three times the longest default delivery timeout of the stock clients, so that retries are still recognized. */
    private static final long EARLY_EXPIRATION_MS = TimeUnit.MINUTES.toMillis(15);

    private static final int CHECKS_PER_TIMEOUT = 100;

    private final long timeoutMs;
    private final long earlyTimeoutMs;
    private final ProducerQuota quota;
    private Map<TopicId, Long> publishedCounts = new HashMap<>();
    private long lastExpirationMs;
    private long lastEarlyExpirationMs;

    ProducerExpirer(StorageConfig config, ProducerQuota quota, long nowMs) {
        this.timeoutMs = config.timing().producerExpirationMs();
        this.earlyTimeoutMs = Math.min(timeoutMs, EARLY_EXPIRATION_MS);
        this.quota = quota;
        this.lastExpirationMs = nowMs;
        this.lastEarlyExpirationMs = nowMs;
    }

    void expireIfDue(Iterable<LogState> logs, long nowMs) {
        if (nowMs - lastEarlyExpirationMs < earlyTimeoutMs / CHECKS_PER_TIMEOUT) {
            return;
        }
        lastEarlyExpirationMs = nowMs;
        // A forgotten producer needs two retries to continue, so rows stay while they take little memory.
        boolean isDue = nowMs - lastExpirationMs >= timeoutMs / CHECKS_PER_TIMEOUT && !quota.canRetainExpiredRows();
        if (isDue) {
            lastExpirationMs = nowMs;
        }
        for (LogState log : logs) {
            log.producers.expireInheritedRows(nowMs - EARLY_EXPIRATION_MS);
            if (log.transactions != null) {
                log.transactions.expireProducers(nowMs - EARLY_EXPIRATION_MS);
            }
            if (quota.isNearLimit(log.partitionId.topicId())) {
                CodeProbes.recordHit("storage.early_producer_expiration");
                log.producers.expireProducers(
                        nowMs - earlyTimeoutMs, log.tail.getCommittedOffset(), log.getTransactionHistory());
            } else if (isDue) {
                log.producers.expireProducers(
                        nowMs - timeoutMs, log.tail.getCommittedOffset(), log.getTransactionHistory());
            }
        }
    }

    /** Charges a new row at once, so that a burst of producers stops at the limit. */
    void publishNewRow(TopicId topicId) {
        publishedCounts.merge(topicId, 1L, Long::sum);
        quota.addRows(topicId, 1);
    }

    /** Accounts for all other changes, such as expired rows, snapshots and deleted logs. */
    void publishCount(Iterable<LogState> logs) {
        Map<TopicId, Long> counts = new HashMap<>();
        for (LogState log : logs) {
            if (log.producers.getProducerCount() > 0) {
                counts.merge(log.partitionId.topicId(), (long) log.producers.getProducerCount(), Long::sum);
            }
        }
        Map<TopicId, Long> changes = new HashMap<>(counts);
        publishedCounts.forEach((topicId, count) -> changes.merge(topicId, -count, Long::sum));
        changes.forEach(quota::addRows);
        publishedCounts = counts;
    }
}
