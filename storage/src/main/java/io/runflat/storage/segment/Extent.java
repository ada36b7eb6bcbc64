package io.runflat.storage.segment;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.file.FormatVersion;

/**
 * The offsets of a log that one segment provides. They are fewer than the segment has once some were replaced. If the
 * segment has no file, the offsets are absent or lost.
 *
 * @param firstEntry a boundary in the file at or below {@code startOffset}. Scans start no earlier, so corruption in
 *     the replaced offsets cannot hide this extent even if the index is lost
 */
public record Extent(Segment segment, long startOffset, long endOffset, IndexEntry firstEntry) {
    public static Extent coverSegment(Segment segment) {
        return new Extent(segment, segment.baseOffset(), segment.endOffset(), IndexEntry.createFirstEntry(segment));
    }

    public static Extent decodeExtent(PartitionId partitionId, ByteBuf input, int formatVersion) {
        Segment segment = Segment.decodeSegment(partitionId, input, formatVersion);
        if (formatVersion == FormatVersion.FIRST || input.readBoolean()) {
            return coverSegment(segment);
        }
        Extent extent = new Extent(segment, input.readLong(), input.readLong(), IndexEntry.readFrom(input));
        checkFormat(
                segment.baseOffset() <= extent.firstEntry.offset()
                        && extent.firstEntry.offset() <= extent.startOffset
                        && extent.startOffset < extent.endOffset
                        && extent.endOffset <= segment.endOffset(),
                "Extent is not within its segment: extent=%s",
                extent);
        return extent;
    }

    public void encodeExtent(ByteBuf output) {
        segment.encodeSegment(output);
        output.writeBoolean(coversSegment());
        if (!coversSegment()) {
            firstEntry.writeTo(output.writeLong(startOffset).writeLong(endOffset));
        }
    }

    public boolean isHeld() {
        return segment.endPosition() > 0;
    }

    public boolean coversSegment() {
        return startOffset == segment.baseOffset() && endOffset == segment.endOffset();
    }

    public long getSizeBytes() {
        return coversSegment() ? segment.batchBytes() : estimateBytes(startOffset, endOffset);
    }

    /** Estimates the size of this extent's batches between the offsets, from the segment's mean size per offset. */
    public long estimateBytes(long fromOffset, long toOffset) {
        long offsetCount = Math.max(0, Math.min(toOffset, endOffset) - Math.max(fromOffset, startOffset));
        return Math.round((double) segment.batchBytes() * offsetCount / (segment.endOffset() - segment.baseOffset()));
    }

    /** Returns the part below {@code offset}. */
    public Extent limitTo(long offset) {
        return new Extent(segment, startOffset, Math.min(offset, endOffset), firstEntry);
    }

    public Extent withWriteTime(long timeMs) {
        return segment.writeTimeMs() == timeMs
                ? this
                : new Extent(
                        segment.withTimes(new WriteTimes(timeMs, segment.compaction())),
                        startOffset,
                        endOffset,
                        firstEntry);
    }
}
