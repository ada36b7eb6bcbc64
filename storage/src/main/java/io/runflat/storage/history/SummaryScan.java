package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.storage.OffsetRange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Collects the aborted transactions of a summary's suffix from its abort batches. A partial scan already decides the
 * batches below {@link #getDecidedOffset}. Once it is complete, it is immutable. See
 * {@link io.runflat.storage.AbortedBatches}.
 */
public final class SummaryScan implements BatchSink {
    /** The most abort batches with records in one summary. */
    public static final int MAX_ENTRY_COUNT = 8192;

    private final OffsetRange range;
    private final boolean requiresControlBatches;
    private final AbortedIndex abortedIndex = new AbortedIndex();

    /** By producer ID, the first scanned batch of each transaction whose control batch is unknown. Lowest first. */
    private final SequencedMap<Long, Long> openOffsets = new LinkedHashMap<>(0);

    private long lostOffset = Long.MAX_VALUE;
    private long nextOffset;
    private int entryCount;

    public SummaryScan(OffsetRange range) {
        this(range, false);
    }

    /** With {@code requiresControlBatches}, a transaction that does not end in {@code range} stays undecided. */
    public SummaryScan(OffsetRange range, boolean requiresControlBatches) {
        this.range = range;
        this.requiresControlBatches = requiresControlBatches;
        this.nextOffset = range.startOffset();
    }

    public OffsetRange getRange() {
        return range;
    }

    /** The offset from which {@link #acceptBatches} expects batches. */
    public long getNextOffset() {
        return nextOffset;
    }

    public boolean isComplete() {
        return nextOffset >= range.endOffset();
    }

    public int getEntryCount() {
        return entryCount + openOffsets.size();
    }

    /** Returns the offset below which the outcome of every scanned batch is known. */
    public long getDecidedOffset() {
        if (isComplete() && lostOffset == Long.MAX_VALUE && (!requiresControlBatches || openOffsets.isEmpty())) {
            return range.endOffset();
        }
        long endOffset = Math.min(nextOffset, lostOffset);
        return openOffsets.isEmpty()
                ? endOffset
                : Math.min(endOffset, openOffsets.firstEntry().getValue());
    }

    /** Continues at {@code endOffset}, since control batches after a lost range can decide the batches before it. */
    public void skipLostRange(long endOffset) {
        lostOffset = Math.min(lostOffset, nextOffset);
        nextOffset = Math.max(nextOffset, endOffset);
    }

    @Override
    public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
        for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
            long offset = RecordBatches.getBaseOffset(source, next);
            if (RecordBatches.isControl(source, next)) {
                if (offset >= nextOffset) {
                    acceptControlBatch(source, next, offset);
                }
            } else if (RecordBatches.isTransactional(source, next)) {
                openOffsets.putIfAbsent(RecordBatches.getProducerId(source, next), offset);
            }
        }
        nextOffset = endOffset;
    }

    private void acceptControlBatch(ByteBuf source, int index, long offset) {
        long producerId = RecordBatches.getProducerId(source, index);
        long firstOffset = ControlBatches.getFirstOffset(source, index);
        if (firstOffset < 0 || firstOffset >= offset) {
            return;
        }
        // The control batch of an earlier transaction may be in a lost range.
        openOffsets.computeIfPresent(producerId, (_, openOffset) -> firstOffset <= openOffset ? null : openOffset);
        if (!ControlBatches.isCommit(source, index)) {
            abortedIndex.addEntry(new AbortedTransaction(producerId, firstOffset, offset));
            entryCount++;
        }
    }

    /** Requires a batch in the scan's range and below {@link #getDecidedOffset}. */
    public boolean isAborted(long producerId, long baseOffset) {
        return abortedIndex.isAborted(producerId, baseOffset);
    }
}
