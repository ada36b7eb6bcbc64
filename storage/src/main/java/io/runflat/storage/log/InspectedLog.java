package io.runflat.storage.log;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Extent;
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

    /** Visits the log from the batch that contains {@code fromOffset}, including the data that is only in the WAL. */
    public void visitBatches(long fromOffset, BatchVisitor visitor) throws IOException {
        long offset = Math.max(fromOffset, getStartOffset());
        boolean continues = true;
        while (continues && offset < log.tail.getEndOffset()) {
            Extent extent = log.extents.findExtent(offset);
            Chunk chunk = log.tail.findChunk(offset);
            if (extent != null && extent.isHeld()) {
                continues = reader.scanExtent(extent, log.epochs, offset, visitor);
                offset = extent.endOffset();
            } else if (chunk != null) {
                int index = chunk.findPosition(offset);
                continues = visitor.visitBatch(chunk.getBuffer(), index);
                offset = RecordBatches.getEndOffset(chunk.getBuffer(), index);
            } else {
                offset = visitHole(
                        offset, extent == null ? log.tail.findNextOffset(offset) : extent.endOffset(), visitor);
            }
        }
    }

    /** Visits the holes, and as corrupt the ranges whose file is missing or short. Reads no batch. */
    public void visitMissingRanges(BatchVisitor visitor) throws IOException {
        for (Extent extent : log.extents.listExtents(getStartOffset(), Long.MAX_VALUE)) {
            long offset = Math.max(extent.startOffset(), getStartOffset());
            if (!extent.isHeld()) {
                while (offset < extent.endOffset()) {
                    offset = visitHole(offset, extent.endOffset(), visitor);
                }
            } else if (!reader.hasCompleteFile(extent)) {
                visitor.visitCorruptRange(offset, extent.endOffset());
            }
        }
    }

    /** Returns the end of the lost, remote or absent range at {@code offset}. */
    private long visitHole(long offset, long holeEndOffset, BatchVisitor visitor) {
        OffsetRange lost = log.integrity.lostRanges.findRange(offset);
        if (lost != null && lost.containsOffset(offset)) {
            visitor.visitCorruptRange(offset, Math.min(holeEndOffset, lost.endOffset()));
            return Math.min(holeEndOffset, lost.endOffset());
        }
        long endOffset = lost == null ? holeEndOffset : Math.min(holeEndOffset, lost.startOffset());
        OffsetRange remote = log.findRemoteRange(offset);
        if (remote != null && remote.containsOffset(offset)) {
            visitor.visitRemoteRange(offset, Math.min(endOffset, remote.endOffset()));
            return Math.min(endOffset, remote.endOffset());
        }
        endOffset = remote == null ? endOffset : Math.min(endOffset, remote.startOffset());
        visitor.visitAbsentRange(offset, endOffset);
        return endOffset;
    }
}
