package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.TopicId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the producer rows of one shard's logs to the {@link ProducerQuota}, and evicts those of idle producers. Owned
 * by the shard's event loop.
 */
final class ProducerExpirer {
    /** Three times the longest default delivery timeout of the stock clients, so that retries need no disk read. */
    private static final long EARLY_EXPIRATION_MS = TimeUnit.MINUTES.toMillis(15);

    private static final int CHECKS_PER_TIMEOUT = 100;

    /** An eviction rewrites a page even for one row, so it is less frequent than the checks. */
    private static final int EVICTIONS_PER_TIMEOUT = 20;

    /** The evicted rows' share of the volume, and their least limit per shard. */
    private static final int VOLUME_DIVISOR = 50;

    private static final long MIN_PAGE_BYTES = 4 << 20;

    /** A page takes about as much heap as a row, so pages add an eighth to the rows. */
    private static final int TOPIC_ROWS_PER_PAGE = 4;

    private final long timeoutMs;
    private final long earlyTimeoutMs;
    private final ShardResources shard;
    private final ProducerQuota quota;
    private final ProducerEvictor evictor;
    private Map<TopicId, Long> publishedCounts = new HashMap<>();
    private long lastExpirationMs;
    private long lastEarlyExpirationMs;
    private long lastCheckMs;

    ProducerExpirer(ShardResources shard) {
        this.shard = shard;
        this.timeoutMs = shard.config.timing().producerExpirationMs();
        this.earlyTimeoutMs = Math.min(timeoutMs, EARLY_EXPIRATION_MS);
        this.quota = shard.services.producerQuota();
        this.evictor = new ProducerEvictor(shard);
        this.lastExpirationMs = shard.getTickTimeMs();
        this.lastEarlyExpirationMs = lastExpirationMs;
        this.lastCheckMs = lastExpirationMs;
    }

    void expireIfDue(Collection<WalBackedLog> logs, long nowMs) {
        if (nowMs - lastCheckMs >= earlyTimeoutMs / CHECKS_PER_TIMEOUT) {
            lastCheckMs = nowMs;
            double inheritedRowFactor = quota.getInheritedRowFactor();
            for (WalBackedLog log : logs) {
                log.state.producers.expireInheritedRows(nowMs - EARLY_EXPIRATION_MS, inheritedRowFactor);
                if (log.state.transactions != null) {
                    log.state.transactions.expireProducers(nowMs - EARLY_EXPIRATION_MS);
                }
            }
            if (evictor.isIdle()) {
                queueEvictions(logs, nowMs);
            }
        }
        evictor.resumeEviction();
    }

    private void queueEvictions(Collection<WalBackedLog> logs, long nowMs) {
        // An evicted producer needs a disk read to continue, so rows stay while they take little memory.
        boolean isDue = nowMs - lastExpirationMs >= timeoutMs / EVICTIONS_PER_TIMEOUT && !quota.canRetainExpiredRows();
        boolean isEarlyDue = nowMs - lastEarlyExpirationMs >= earlyTimeoutMs / EVICTIONS_PER_TIMEOUT;
        if (isDue) {
            lastExpirationMs = nowMs;
        }
        for (WalBackedLog log : logs) {
            if (isEarlyDue && quota.isNearLimit(log.getPartitionId().topicId())) {
                CodeProbes.recordHit("storage.early_producer_expiration");
                lastEarlyExpirationMs = nowMs;
                evictor.addLog(log.core, nowMs - earlyTimeoutMs);
            } else if (isDue) {
                evictor.addLog(log.core, nowMs - timeoutMs);
            }
        }
        if (isEarlyDue) {
            limitPages(logs);
        }
    }

    private void limitPages(Collection<WalBackedLog> logs) {
        long volumeBytes = shard.services.context().status().getVolumeSpace().totalBytes();
        int shardCount = shard.memory.getBudget().getShardCount();
        long maxPageCount = shard.config.memory().maxProducerCount() / TOPIC_ROWS_PER_PAGE / shardCount;
        if (volumeBytes > 0) {
            new ProducerPageLimit(
                            Math.max(maxPageCount, logs.size()),
                            Math.max(MIN_PAGE_BYTES, volumeBytes / VOLUME_DIVISOR / shardCount))
                    .applyLimit(logs.stream().map(log -> log.state).toList());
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
