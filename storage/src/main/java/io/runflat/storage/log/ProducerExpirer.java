package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.StorageConfig;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the producer state of one shard's logs. Above the directory's limit idle producers expire early, and above twice
 * that limit leaders admit no new ones. Owned by the shard's event loop.
 */
final class ProducerExpirer {
    /** Three times the longest default delivery timeout of the stock clients, so that retries are still recognized. */
    private static final long EARLY_EXPIRATION_MS = TimeUnit.MINUTES.toMillis(15);

    private static final int CHECKS_PER_TIMEOUT = 100;

    private final StorageConfig config;
    private final AtomicLong directoryCount;
    private long shardCount;
    private long lastExpirationMs;

    /** {@code directoryCount} sums the producers of all logs of the directory. */
    ProducerExpirer(StorageConfig config, AtomicLong directoryCount, long nowMs) {
        this.config = config;
        this.directoryCount = directoryCount;
        this.lastExpirationMs = nowMs;
    }

    boolean hasCapacity() {
        return directoryCount.get() / 2 < config.memory().maxProducerCount();
    }

    void expireIfDue(Collection<WalBackedLog> logs, long nowMs) {
        boolean exceedsLimit = directoryCount.get() > config.memory().maxProducerCount();
        long timeoutMs =
                Math.min(config.timing().producerExpirationMs(), exceedsLimit ? EARLY_EXPIRATION_MS : Long.MAX_VALUE);
        if (nowMs - lastExpirationMs < timeoutMs / CHECKS_PER_TIMEOUT) {
            return;
        }
        lastExpirationMs = nowMs;
        if (exceedsLimit) {
            CodeProbes.recordHit("storage.early_producer_expiration");
        }
        for (WalBackedLog log : logs) {
            log.state.producers.expireProducers(nowMs - timeoutMs, log.getCommittedOffset());
        }
    }

    void publishCount(Collection<WalBackedLog> logs) {
        long count = logs.stream()
                .mapToLong(log -> log.state.producers.getProducerCount())
                .sum();
        directoryCount.addAndGet(count - shardCount);
        shardCount = count;
    }
}
