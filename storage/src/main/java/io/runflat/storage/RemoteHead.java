package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica stores about its partition's objects. It <i>covers</i> the offsets below {@link #getEndOffset},
 * except {@code lostRanges}. Each of them from {@code logStartOffset} on can be read through {@code entry}, unless the
 * metadata has deleted it.
 *
 * @param lastMarker starts the epoch of the last offset
 * @param logStartOffset the uploader's, which a log adopts together with the head
 * @param firstBatchOffset a batch boundary at or below {@code logStartOffset}
 * @param lostRanges what the uploaders could not supply, in ascending order. A replica that has or regains these
 *     offsets keeps them
 */
public record RemoteHead(
        ManifestEntry entry,
        EpochMarker lastMarker,
        long logStartOffset,
        long firstBatchOffset,
        List<OffsetRange> lostRanges) {
    private static final int FIXED_SIZE = ManifestEntry.SIZE + 2 * Integer.BYTES + 4 * Long.BYTES;
    private static final int RANGE_SIZE = 2 * Long.BYTES;

    public RemoteHead(ManifestEntry entry, EpochMarker lastMarker, long logStartOffset) {
        this(entry, lastMarker, logStartOffset, 0, List.of());
    }

    public static RemoteHead readFrom(ByteBuf input) {
        checkFormat(input.isReadable(FIXED_SIZE), "Remote head is truncated: readableBytes=%s", input.readableBytes());
        ManifestEntry entry = ManifestEntry.readFrom(input);
        EpochMarker lastMarker = new EpochMarker(input.readInt(), input.readLong(), input.readLong());
        long logStartOffset = input.readLong();
        long firstBatchOffset = input.readLong();
        checkFormat(
                0 <= firstBatchOffset && firstBatchOffset <= logStartOffset && logStartOffset <= entry.validEndOffset(),
                "Remote head offsets are not ascending: firstBatchOffset=%s, logStartOffset=%s, endOffset=%s",
                firstBatchOffset,
                logStartOffset,
                entry.validEndOffset());
        return new RemoteHead(
                entry, lastMarker, logStartOffset, firstBatchOffset, readLostRanges(input, entry.validEndOffset()));
    }

    private static List<OffsetRange> readLostRanges(ByteBuf input, long endOffset) {
        List<OffsetRange> ranges = new ArrayList<>();
        long previousEndOffset = 0;
        for (int count = ElementCounts.readCount(input, RANGE_SIZE); count > 0; count--) {
            OffsetRange range = new OffsetRange(input.readLong(), input.readLong());
            checkFormat(
                    previousEndOffset <= range.startOffset()
                            && range.startOffset() < range.endOffset()
                            && range.endOffset() <= endOffset,
                    "Remote head has an invalid lost range: range=%s, previousEndOffset=%s",
                    range,
                    previousEndOffset);
            ranges.add(range);
            previousEndOffset = range.endOffset();
        }
        return List.copyOf(ranges);
    }

    public ByteBuf writeTo(ByteBuf output) {
        entry.writeTo(output).writeInt(lastMarker.epoch()).writeLong(lastMarker.offset());
        output.writeLong(lastMarker.id()).writeLong(logStartOffset).writeLong(firstBatchOffset);
        output.writeInt(lostRanges.size());
        lostRanges.forEach(range -> output.writeLong(range.startOffset()).writeLong(range.endOffset()));
        return output;
    }

    public int getSizeBytes() {
        return FIXED_SIZE + lostRanges.size() * RANGE_SIZE;
    }

    public long getEndOffset() {
        return entry.validEndOffset();
    }

    public LogPosition getEndPosition() {
        return new LogPosition(lastMarker.epoch(), getEndOffset());
    }

    /** Returns the first consecutive covered offsets at or above {@code offset}. */
    public @Nullable OffsetRange findCoveredRange(long offset) {
        long startOffset = offset;
        for (OffsetRange lost : lostRanges) {
            if (startOffset < lost.startOffset()) {
                return new OffsetRange(startOffset, lost.startOffset());
            }
            startOffset = Math.max(startOffset, lost.endOffset());
        }
        return startOffset < getEndOffset() ? new OffsetRange(startOffset, getEndOffset()) : null;
    }

    public boolean coversRange(long startOffset, long endOffset) {
        OffsetRange covered = findCoveredRange(startOffset);
        return covered != null && covered.startOffset() == startOffset && covered.endOffset() >= endOffset;
    }

    /** Returns this head after a rollback to {@code endOffset}, whose last offset is in the epoch of {@code marker}. */
    public RemoteHead truncateTo(long endOffset, EpochMarker marker) {
        List<OffsetRange> remainingRanges = lostRanges.stream()
                .filter(range -> range.startOffset() < endOffset)
                .map(range -> new OffsetRange(range.startOffset(), Math.min(range.endOffset(), endOffset)))
                .toList();
        return new RemoteHead(entry.withValidEnd(endOffset), marker, logStartOffset, firstBatchOffset, remainingRanges);
    }
}
