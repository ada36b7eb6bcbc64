package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.storage.OffsetRange;

/**
 * Collects the aborted transactions of a summary's suffix from its abort batches. Once it is complete, it is immutable.
 * See {@link io.runflat.storage.AbortedBatches}.
 */
public final class SummaryScan implements BatchSink {
    /** The most abort batches with records in one summary. */
    public static final int MAX_ENTRY_COUNT = 8192;

    private final OffsetRange range;
    private final AbortedIndex abortedIndex = new AbortedIndex();
    private long nextOffset;
    private int entryCount;

    public SummaryScan(OffsetRange range) {
        this.range = range;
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
        return entryCount;
    }

    @Override
    public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
        for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
            if (RecordBatches.isControl(source, next) && !ControlBatches.isCommit(source, next)) {
                long offset = RecordBatches.getBaseOffset(source, next);
                long firstOffset = ControlBatches.getFirstOffset(source, next);
                if (offset >= nextOffset && firstOffset >= 0 && firstOffset < offset) {
                    abortedIndex.addEntry(
                            new AbortedTransaction(RecordBatches.getProducerId(source, next), firstOffset, offset));
                    entryCount++;
                }
            }
        }
        nextOffset = endOffset;
    }

    /** Requires a complete scan, and a batch with an offset in its range. */
    public boolean isAborted(long producerId, long baseOffset) {
        return abortedIndex.isAborted(producerId, baseOffset);
    }
}
