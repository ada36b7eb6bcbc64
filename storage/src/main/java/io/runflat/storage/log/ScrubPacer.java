package io.runflat.storage.log;

import io.runflat.common.TokenBucket;
import io.runflat.storage.LogConfig;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Paces the scrub of one shard. The shards share the directory's configured rate. Whenever that would delay a read more
 * than the rate that completes a pass within the retention of its logs, a shard uses the latter. Owned by the shard's
 * event loop.
 */
final class ScrubPacer {
    private static final long UPDATE_INTERVAL_MS = 10_000;

    /** Applies to a log whose retention is longer or unlimited. */
    private static final long MAX_RETENTION_MS = TimeUnit.DAYS.toMillis(7);

    /** The rest of the retention is a margin for the time in which the scrub yields. */
    private static final double PASS_SHARE_OF_RETENTION = 0.9;

    private final ShardResources shard;
    private final Collection<WalBackedLog> logs;
    /** Keeps small segments from turning the byte rate into a high operation rate. */
    private final int minReadCost;

    private final TokenBucket retentionRate;

    /** Never falls during a pass: logs that have aged or shrunk meanwhile give the remaining ones no more time. */
    private double retentionBytesPerSecond;

    private long nextUpdateMs = Long.MIN_VALUE;

    /** {@code logs} is a live view. */
    ScrubPacer(ShardResources shard, Collection<WalBackedLog> logs) {
        this.shard = shard;
        this.logs = logs;
        this.minReadCost = shard.config.segments().ioBytes() / 8;
        this.retentionRate =
                new TokenBucket(0, minReadCost, shard.loop.getClock().getMonotonicNanos());
    }

    void startPass() {
        retentionBytesPerSecond = 0;
        nextUpdateMs = Long.MIN_VALUE;
    }

    /** Returns the delay before the next read, in nanoseconds. */
    long recordRead(int readBytes) {
        long nowNanos = shard.loop.getClock().getMonotonicNanos();
        if (shard.config.scrub().scalesWithRetention() && shard.getTickTimeMs() >= nextUpdateMs) {
            nextUpdateMs = shard.getTickTimeMs() + UPDATE_INTERVAL_MS;
            updateRate(nowNanos);
        }
        double cost = Math.max(readBytes, minReadCost);
        TokenBucket sharedRate = shard.services.scrubRate();
        double sharedDelaySeconds = sharedRate.getWaitNanos(nowNanos) / 1e9
                + cost / shard.config.scrub().bytesPerSecond();
        boolean needsOwnRate = retentionBytesPerSecond * sharedDelaySeconds > cost;
        return (needsOwnRate ? retentionRate : sharedRate).consumeTokens(cost, nowNanos);
    }

    private void updateRate(long nowNanos) {
        double bytesPerSecond = 0;
        for (WalBackedLog log : logs) {
            double passMs = Math.max(PASS_SHARE_OF_RETENTION * estimateRetentionMs(log), (double)
                    shard.config.scrub().intervalMs());
            bytesPerSecond += 1_000.0 * log.state.extents.getStoredBytes() / passMs;
        }
        if (bytesPerSecond > retentionBytesPerSecond) {
            retentionBytesPerSecond = bytesPerSecond;
            retentionRate.setRate(bytesPerSecond, minReadCost, nowNanos);
        }
    }

    /** A log that has reached {@code retention.bytes} keeps a segment for the age of its oldest one. */
    private long estimateRetentionMs(WalBackedLog log) {
        LogConfig config = log.core.getConfig();
        ExtentMap extents = log.state.extents;
        long retentionMs = config.retentionMs() == LogConfig.UNLIMITED
                ? MAX_RETENTION_MS
                : Math.min(config.retentionMs(), MAX_RETENTION_MS);
        if (config.retentionBytes() == LogConfig.UNLIMITED || extents.getHeldBytes() <= config.retentionBytes()) {
            return retentionMs;
        }
        long ageMs =
                log.core.commitTimes.getMinAgeMs(extents.getExtents().getFirst().endOffset());
        return ageMs > 0 ? Math.min(retentionMs, ageMs) : retentionMs;
    }
}
