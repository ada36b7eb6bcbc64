package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.TopicId;
import io.runflat.storage.io.DirectoryContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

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
    private final DirectoryContext context;
    private final int shardCount;
    private final ProducerQuota quota;
    private final ProducerEvictor evictor;
    private Map<TopicId, Long> publishedCounts = new HashMap<>();
    private long lastExpirationMs;
    private long lastEarlyExpirationMs;
    private long lastCheckMs;

    ProducerExpirer(DirectoryServices services, ProducerEvictor evictor, int shardCount, long nowMs) {
        this.context = services.context();
        this.shardCount = shardCount;
        this.timeoutMs = context.config().timing().producerExpirationMs();
        this.earlyTimeoutMs = Math.min(timeoutMs, EARLY_EXPIRATION_MS);
        this.quota = services.producerQuota();
        this.evictor = evictor;
        this.lastExpirationMs = nowMs;
        this.lastEarlyExpirationMs = lastExpirationMs;
        this.lastCheckMs = lastExpirationMs;
    }

    void expireIfDue(Iterable<LogState> logs, long nowMs) {
        if (nowMs - lastCheckMs >= earlyTimeoutMs / CHECKS_PER_TIMEOUT) {
            lastCheckMs = nowMs;
            double inheritedRowFactor = quota.getInheritedRowFactor();
            for (LogState log : logs) {
                log.producers.expireInheritedRows(nowMs - EARLY_EXPIRATION_MS, inheritedRowFactor);
                if (log.transactions != null) {
                    log.transactions.expireProducers(nowMs - EARLY_EXPIRATION_MS);
                }
            }
            if (evictor.isIdle()) {
                queueEvictions(logs, nowMs);
            }
        }
        evictor.resumeEviction();
    }

    private void queueEvictions(Iterable<LogState> logs, long nowMs) {
        // An evicted producer needs a disk read to continue, so rows stay while they take little memory.
        boolean isDue = nowMs - lastExpirationMs >= timeoutMs / EVICTIONS_PER_TIMEOUT && !quota.canRetainExpiredRows();
        boolean isEarlyDue = nowMs - lastEarlyExpirationMs >= earlyTimeoutMs / EVICTIONS_PER_TIMEOUT;
        if (isDue) {
            lastExpirationMs = nowMs;
        }
        for (LogState log : logs) {
            if (isEarlyDue && quota.isNearLimit(log.partitionId.topicId())) {
                CodeProbes.recordHit("storage.early_producer_expiration");
                lastEarlyExpirationMs = nowMs;
                evictor.addLog(log, nowMs - earlyTimeoutMs);
            } else if (isDue) {
                evictor.addLog(log, nowMs - timeoutMs);
            }
        }
        if (isEarlyDue) {
            limitPages(logs);
        }
    }

    private void limitPages(Iterable<LogState> logs) {
        long volumeBytes = context.status().getVolumeSpace().totalBytes();
        List<LogState> allLogs = StreamSupport.stream(logs.spliterator(), false).toList();
        long maxPageCount = context.config().memory().maxProducerCount() / TOPIC_ROWS_PER_PAGE / shardCount;
        if (volumeBytes > 0) {
            new ProducerPageLimit(
                            Math.max(maxPageCount, allLogs.size()),
                            Math.max(MIN_PAGE_BYTES, volumeBytes / VOLUME_DIVISOR / shardCount))
                    .applyLimit(allLogs);
        }
    }

    /** For a log that is deleted. */
    void removeLog(LogState log) {
        evictor.removeLog(log);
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
