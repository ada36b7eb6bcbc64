package io.runflat.storage.log;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentReader;
import java.io.IOException;

/** A read-only view of a replayed log. Its reads block. */
public final class InspectedLog {
    private final LogState log;
    private final SegmentReader reader;

    public InspectedLog(LogState log, SegmentReader reader) {
        this.log = log;
        this.reader = reader;
    }

    public PartitionId getPartitionId() {
        return log.partitionId;
    }

    public long getStartOffset() {
        return log.getStartOffset();
    }

    /** The last high watermark that reached this disk. The partition's may be higher. */
    public long getCommittedOffset() {
        return log.tail.getCommittedOffset();
    }

    public LogPosition getEndPosition() {
        return new LogPosition(log.epochs.getEndEpoch(), log.tail.getEndOffset());
    }

    public long getSizeBytes() {
        return log.getSizeBytes();
    }

    public int getSegmentCount() {
        return log.getSegments().size();
    }

    /** Visits the segments and then the data that is only in the WAL, from the batch that contains {@code fromOffset}. */
    public void visitBatches(long fromOffset, BatchVisitor visitor) throws IOException {
        long offset = Math.max(fromOffset, getStartOffset());
        for (Segment segment : log.getSegments()) {
            if (segment.endOffset() > offset) {
                if (!reader.scanSegment(segment, log.epochs, offset, visitor)) {
                    return;
                }
                offset = segment.endOffset();
            }
        }
        for (Chunk chunk = log.tail.findChunk(offset); chunk != null; chunk = log.tail.findChunk(offset)) {
            int index = chunk.findPosition(offset);
            if (RecordBatches.isPlaceholder(chunk.getBuffer(), index)) {
                visitor.visitCorruptRange(
                        chunk.getOffsetAt(index), RecordBatches.getEndOffset(chunk.getBuffer(), index));
            } else if (!visitor.visitBatch(chunk.getBuffer(), index)) {
                return;
            }
            offset = RecordBatches.getEndOffset(chunk.getBuffer(), index);
        }
    }
}
