package io.runflat.storage;

import io.runflat.common.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * Changes which offsets of a tiered log are <i>remote</i>: covered by its {@link RemoteHead} and not held. They count
 * as a copy, but a read of the log gets {@link ReadStatus#ABSENT}. Owned by the shard's event loop.
 */
public interface RemoteRanges {
    /**
     * Stores {@code head} and its log start in one WAL entry, if it ends above the current head and the log start,
     * within the committed offsets, and matches the epoch history. Returns whether it did.
     */
    boolean adoptHead(RemoteHead head);

    /**
     * From now on, the log evicts each segment that its durable head covers and that is older than {@code retentionMs},
     * is followed by {@code retentionBytes}, is damaged or occupies needed space. Either limit may be
     * {@link LogConfig#UNLIMITED}.
     */
    void setLocalRetention(long retentionMs, long retentionBytes);

    /** Tells the expiry listener that the offsets below {@code endOffset}, a batch boundary, exceed their limits. */
    void reportExpiry(long endOffset);

    /** Returns a lower bound of the size of the committed batches from {@code offset} on that are not remote. */
    long measureLocalBytes(long offset);

    /** Returns an upper bound of the timestamps of the remote offsets from {@code offset} on, or null without any. */
    @Nullable
    Long findMaxTimestamp(long offset);

    /** Returns null before the first reading. */
    @Nullable
    ClusterTime getClusterTime();

    /** {@code listener} runs with each retention check. */
    void setCheckListener(Runnable listener);

    /** Tells the log's listener that a read of a remote offset may now have another result. */
    void notifyReadReady();
}
