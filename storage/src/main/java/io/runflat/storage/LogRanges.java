package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which offsets of a log are held and which are absent, and the bulk access that repair, backfill and compaction share.
 * Owned by the shard's event loop.
 *
 * <p>Offsets that compaction has emptied are held as a <i>gap batch</i>, which has no records and may be split at any
 * offset. Every other batch has the same offsets on all replicas, so any replica can supply any range.
 */
public interface LogRanges {
    /** In offset order, without lost, remote and deleted offsets. */
    List<AbsentRange> listAbsentRanges();

    /** Returns the first consecutive remote offsets at or above {@code offset}. */
    @Nullable
    OffsetRange findRemoteRange(long offset);

    /** Allocates state that only a tiered log needs. */
    RemoteRanges getRemote();

    default long getAbsentBytes() {
        return listAbsentRanges().stream()
                .mapToLong(AbsentRange::estimatedBytes)
                .sum();
    }

    default boolean isComplete() {
        return listAbsentRanges().isEmpty();
    }

    /** The offset below which all data is durable and none is absent. Corrupt and lost ranges do not limit it. */
    long getContiguousDurableOffset();

    /** Estimates the size of the batches between the offsets, absent ones included. */
    long estimateBytes(long startOffset, long endOffset);

    /** Returns whether {@code offset} is in a segment whose batches take one disk operation each. */
    boolean isUnsorted(long offset);

    /** In offset order. The newest data may be only in memory and in the WAL, and is then not listed. */
    List<HeldRange> listHeldRanges();

    /** Returns a lower bound of the time since the offsets below {@code endOffset} were committed. */
    long getMinAgeMs(long endOffset);

    /** Returns the start of the held, absent or unflushed range that contains {@code offset}: a batch boundary. */
    long findRangeStart(long offset);

    /**
     * Reads about 1 MiB, from the batch that contains {@code offset} to at most {@code endOffset}, as background I/O
     * that bypasses the caches. {@code callback} never runs inline.
     */
    void readRange(
            long offset, long endOffset, RangeEncoding encoding, WorkClass workClass, Consumer<RangeData> callback);

    /** Like {@link #readRange}, but also returns batches that the {@link ReadAuditor} has not passed. */
    void readUnauditedRange(
            long offset, long endOffset, RangeEncoding encoding, WorkClass workClass, Consumer<RangeData> callback);

    /** Both offsets are batch boundaries. The writer accepts no data above the present committed offset. */
    RangeWriter createWriter(long startOffset, long endOffset, WorkClass workClass);

    /**
     * Returns the length of the prefix of {@code data} that a writer of {@code range} would accept. May modify
     * {@code data}.
     */
    int measureValidPrefix(ByteBuf data, OffsetRange range);

    /**
     * Returns {@code segment.bytes}, or for a compacted log at most a quarter of the directory's reserve: a full
     * directory frees a segment only once the replacement fits into half of the reserve.
     */
    long getMaxSegmentBytes();

    /**
     * Returns an upper bound of the size of the held {@code range}, or 0 if replacing its suffix would free no space.
     */
    long getTruncatableBytes(OffsetRange range);

    /** Tells the expiry listener that compaction would leave {@code retention.bytes} after {@code endOffset}. */
    void reportExpiry(long endOffset);

    /**
     * Saves size retention a read of the held {@code range}, which has {@code sizeBytes} without gap batches if its
     * state is {@code compaction}.
     */
    void recordCompactedSize(OffsetRange range, CompactionState compaction, long sizeBytes);

    /**
     * Size retention counts a compacted range only if it is clean up to {@code offset}. Lasts until the log is closed.
     */
    void setRequiredCleanOffset(long offset);

    /**
     * Makes the retention checks flush the committed batches below {@code endOffset}, whatever their size and age.
     * Returns whether any is unflushed.
     */
    boolean requestFlush(long endOffset);

    /** Returns false while writes to the directory fail with ENOSPC. */
    boolean canFlush();

    /** No held range at or above this offset is compacted. */
    long getCompactedEndOffset();

    /**
     * Returns whether the log would keep the invariant of {@link CompactionState} with such a copy of {@code range}. A
     * commit checks this again.
     */
    boolean admitRange(OffsetRange range, CompactionState compaction);

    /** The offset up to which all held ranges are clean, or 0 without any. */
    default long getCleanOffset() {
        return listHeldRanges().stream()
                .mapToLong(held ->
                        held.times().compaction().getCleanOffset(held.range().startOffset()))
                .min()
                .orElse(0);
    }

    /** Segments without trailers are not rewritten until this is set. */
    void setAuditor(RangeAuditor auditor);

    @Nullable
    RangeAuditor getAuditor();

    /** From now on, a read of a segment without trailers waits for {@code auditor}. */
    void setReadAuditor(ReadAuditor auditor);

    /** Whether a crash could undo a replacement. */
    boolean hasUndurableReplacement();

    /** The offset below which this log, or a peer that it knows of, may lack tombstones. */
    long getPurgeOffset();

    /** Lasts until the log is closed or this is called again. */
    void setPeerPurgeOffset(long offset);

    /**
     * Returns the first committed range from {@code offset} that may hold values whose tombstones a peer has removed.
     * It must be replaced before it is served.
     */
    @Nullable
    OffsetRange findStaleRange(long offset);
}
