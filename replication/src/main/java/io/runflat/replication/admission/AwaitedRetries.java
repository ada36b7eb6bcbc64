package io.runflat.replication.admission;

import io.runflat.replication.RefusalHistory;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The batches without a producer ID that are in one partition's log although their clients got an error; see {@link
 * BatchForwarder}. Each entry matches one retry. So if two producers send identical batches, as many are stored as are acknowledged.
 */
final class AwaitedRetries {
    /** Clients retry within a second. */
    private static final long RETENTION_MS = 30_000;

    private static final int MAX_BATCH_COUNT = 4_096;

    record Entry(int checksum, int length, long baseOffset, long logAppendTimeMs, long timeMs) {}

    private final ShardContext shard;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
    private long lastActivityMs = -RefusalHistory.TRANSIT_TIME_MS;

    AwaitedRetries(ShardContext shard) {
        this.shard = shard;
    }

    void addBatch(IncomingBatch batch, long baseOffset, long logAppendTimeMs) {
        lastActivityMs = shard.getTimeMs();
        if (entries.size() == MAX_BATCH_COUNT) {
            entries.remove();
        }
        entries.add(new Entry(batch.identity.checksum(), batch.length, baseOffset, logAppendTimeMs, lastActivityMs));
    }

    @Nullable
    Entry findOriginal(IncomingBatch retry) {
        if (!retry.isForwardable() && !retry.isForwarded()) {
            return null;
        }
        for (Entry entry : entries) {
            if (entry.checksum == retry.identity.checksum() && entry.length == retry.length) {
                return entry;
            }
        }
        return null;
    }

    void removeOriginal(IncomingBatch retry) {
        if (entries.remove(findOriginal(retry))) {
            lastActivityMs = shard.getTimeMs();
        }
    }

    /** Removes the batches that may be truncated, because their leader epoch ended before their commit. */
    void removeUncommitted(long committedOffset) {
        entries.removeIf(entry -> entry.baseOffset >= committedOffset);
    }

    /** Returns whether any batch remains. */
    boolean removeExpired() {
        while (!entries.isEmpty() && shard.getTimeMs() - entries.element().timeMs > RETENTION_MS) {
            entries.remove();
        }
        return !entries.isEmpty();
    }

    /** Returns whether a client that has just changed to this leader may still have batches on their way via a peer. */
    boolean mayHaveBatchesInTransit(long epochStartMs) {
        return shard.getTimeMs() < Math.max(epochStartMs, lastActivityMs) + RefusalHistory.TRANSIT_TIME_MS;
    }
}
