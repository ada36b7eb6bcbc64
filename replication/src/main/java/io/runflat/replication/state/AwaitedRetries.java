package io.runflat.replication.state;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.protocol.AwaitedRetry;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One partition's {@link AwaitedRetry} entries. The leader's streams copy them to the followers ahead of their batches,
 * so every later leader has them. Each entry matches one retry. So if two producers send identical batches, as many are
 * stored as are acknowledged.
 */
public final class AwaitedRetries {
    /** Five times the Java producer's default delivery timeout. */
    private static final long RETENTION_MS = 600_000;

    private static final int MAX_COUNT = 4_096;

    /** About 16 MB. */
    private static final int MAX_SHARD_COUNT = 65_536;

    private final ShardContext shard;

    /** By base offset, in the order of their addition. */
    private final SequencedMap<Long, AwaitedRetry> entries = new LinkedHashMap<>();

    private final Map<Long, Long> expiryTimesMs = new HashMap<>();
    private long changeCount;
    private boolean expiryScheduled;

    AwaitedRetries(ShardContext shard) {
        this.shard = shard;
    }

    public Collection<AwaitedRetry> getEntries() {
        return Collections.unmodifiableCollection(entries.values());
    }

    public boolean containsOffset(long baseOffset) {
        return entries.containsKey(baseOffset);
    }

    public long getChangeCount() {
        return changeCount;
    }

    /** An entry is never evicted, because its retry would be stored twice. */
    public boolean hasCapacity() {
        return entries.size() < MAX_COUNT && shard.awaitedRetryCount < MAX_SHARD_COUNT;
    }

    /** Does nothing without capacity. */
    public void addEntry(AwaitedRetry entry) {
        removeEntry(entry.baseOffset());
        if (hasCapacity()) {
            entries.put(entry.baseOffset(), entry);
            expiryTimesMs.put(entry.baseOffset(), getNowMs() + RETENTION_MS);
            shard.awaitedRetryCount++;
            changeCount++;
            scheduleExpiry();
        }
    }

    /**
     * Returns an entry with the content of the batch at {@code index}, after {@code skippedCount} such entries. The
     * checksum only saves computing the digest.
     */
    public @Nullable AwaitedRetry findOriginal(int clientChecksum, ByteBuf source, int index, int skippedCount) {
        int matchCount = 0;
        ByteBuffer digest = null;
        for (AwaitedRetry entry : entries.values()) {
            if (entry.clientChecksum() == clientChecksum) {
                digest = digest != null ? digest : AwaitedRetry.computeDigest(source, index);
                if (entry.digest().equals(digest) && matchCount++ == skippedCount) {
                    return entry;
                }
            }
        }
        return null;
    }

    public void removeEntry(long baseOffset) {
        if (entries.remove(baseOffset) != null) {
            expiryTimesMs.remove(baseOffset);
            shard.awaitedRetryCount--;
            changeCount++;
        }
    }

    /** Removes the entries of batches that a log which ends at {@code endOffset} has truncated or never received. */
    public void truncateTo(long endOffset) {
        entries.keySet().stream()
                .filter(baseOffset -> baseOffset >= endOffset)
                .toList()
                .forEach(this::removeEntry);
    }

    private void scheduleExpiry() {
        if (!expiryScheduled && !entries.isEmpty()) {
            expiryScheduled = true;
            shard.getLoop().scheduleMs(getFirstExpiryTimeMs() - getNowMs(), () -> {
                while (!entries.isEmpty() && getFirstExpiryTimeMs() <= getNowMs()) {
                    removeEntry(entries.firstEntry().getKey());
                }
                expiryScheduled = false;
                scheduleExpiry();
            });
        }
    }

    private long getFirstExpiryTimeMs() {
        return expiryTimesMs.getOrDefault(entries.firstEntry().getKey(), 0L);
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }
}
