package io.runflat.storage.log;

import io.netty.buffer.Unpooled;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.EntryHeader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One open log's state, journal and listener, with the mutations that its readers and its flushes cause. Once closed,
 * it ignores them. Owned by the shard's event loop.
 */
final class JournaledLog implements JournalBypass.Owner {
    static final LogConfig DEFAULT_CONFIG =
            new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 1L << 30, Long.MAX_VALUE);

    final ShardResources shard;
    final LogState state;
    final LogJournal journal;
    final JournalBypass bypass;
    final CommitTimes commitTimes;
    final FlushProgress flushProgress = new FlushProgress();

    private final Consumer<JournaledLog> onIntegrityChange;
    private PartitionLog.@Nullable Listener listener;
    private LongConsumer expiryListener = _ -> {};
    private LogConfig config = DEFAULT_CONFIG;
    private boolean integrityEntryPending;
    private boolean closed;

    /** {@code onIntegrityChange} leads to a later call of {@link #persistIntegrity}. */
    JournaledLog(ShardResources shard, LogState state, Consumer<JournaledLog> onIntegrityChange) {
        this.shard = shard;
        this.state = state;
        this.commitTimes = new CommitTimes(state, shard);
        this.onIntegrityChange = onIntegrityChange;
        this.journal = new LogJournal(
                state, shard.submitter, shard.memory, () -> notifyListener(PartitionLog.Listener::onDurableAdvanced));
        this.bypass = new JournalBypass(this, shard, state, journal);
    }

    void setListener(PartitionLog.Listener newListener) {
        listener = newListener;
    }

    @Override
    public void notifyListener(Consumer<PartitionLog.Listener> notification) {
        if (listener != null && !closed) {
            notification.accept(listener);
        }
    }

    void setExpiryListener(LongConsumer newListener) {
        expiryListener = newListener;
    }

    void reportExpiry(long endOffset) {
        expiryListener.accept(endOffset);
    }

    @Override
    public LogConfig getConfig() {
        return config;
    }

    /** See {@link io.runflat.storage.LogRanges#getMaxSegmentBytes}. */
    @Override
    public long getMaxSegmentBytes() {
        long reserveBytes = shard.services.context().config().segments().reservedDiskBytes();
        return config.isCompacted() && reserveBytes > 0
                ? Math.min(config.segmentBytes(), reserveBytes / 4)
                : config.segmentBytes();
    }

    void setConfig(LogConfig newConfig) {
        config = newConfig;
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    void closeLog() {
        closed = true;
    }

    /** Returns whether the result of a query on {@code extent} still describes this log. */
    boolean containsExtent(Extent extent) {
        return !closed && state.extents.containsExtent(extent);
    }

    void raiseStartOffset(long offset) {
        if (!closed && offset > state.getStartOffset()) {
            // A follower starts at the first batch, so that must lie above the damage that is now hidden.
            changeStart(offset, Math.max(state.getFirstBatchOffset(), state.findDamageEnd(offset)));
            deleteSegmentsWhenDurable(state.removeSegmentsBelowStart());
        }
    }

    /** Does nothing unless {@code boundary}, a batch boundary, is between the first batch and the start offset. */
    void raiseFirstBatchOffset(long boundary) {
        if (boundary > state.getFirstBatchOffset() && boundary <= state.getStartOffset()) {
            changeStart(state.getStartOffset(), boundary);
        }
    }

    void recordIntegrityChange() {
        onIntegrityChange.accept(this);
    }

    /** Called before an operation that may remove damaged offsets. */
    void recordRemovalOfDamage() {
        if (state.integrity.isDamaged()) {
            recordIntegrityChange();
        }
    }

    void persistIntegrity() {
        if (!closed && !integrityEntryPending) {
            integrityEntryPending = true;
            bypass.requestJournalUpdate();
            bypass.runAfterUpdate(() -> {
                integrityEntryPending = false;
                journal.logMutation(EntryHeader.Type.INTEGRITY, state.integrity.encodeIntegrity(Unpooled.buffer()));
            });
        }
    }

    /** Runs {@code callback} once the current start offset and all submitted entries are durable. */
    void submitBarrier(Runnable callback) {
        submitBarrier(callback, callback);
    }

    /** Like {@link #submitBarrier(Runnable)}, but cancels the barrier of {@code key} that a bypass still defers. */
    void submitBarrier(Object key, Runnable callback) {
        bypass.cancelDeferredAction(key);
        bypass.runAfterUpdate(key, () -> shard.submitter.submitBarrier(callback));
    }

    /** Also waits for a start offset whose entry is deferred, since recovery expects the files without it. */
    void deleteSegmentsWhenDurable(List<Segment> segments) {
        if (!segments.isEmpty()) {
            bypass.runAfterUpdate(() -> shard.deleteSegmentsWhenDurable(segments));
        }
    }

    private void changeStart(long startOffset, long knownBoundary) {
        bypass.requestJournalUpdate();
        recordRemovalOfDamage();
        state.advanceStartOffset(startOffset, knownBoundary);
        bypass.logStartOffset();
    }
}
