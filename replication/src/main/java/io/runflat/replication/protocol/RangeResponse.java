package io.runflat.replication.protocol;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.WriteTimes;
import java.util.List;

/**
 * The response to a {@link RangeRequest}.
 *
 * @param startOffset the start offset of the replica's log
 * @param offset the offset that {@code data} answers for: the requested one, or a higher one for an anchor
 * @param leaderEpoch the epoch of the first batch, if there is one
 * @param markers the replica's markers from the first batch to the end of the request
 */
public record RangeResponse(long startOffset, long offset, int leaderEpoch, RangeData data, List<EpochMarker> markers) {
    private static final int MAX_HEADER_SIZE = 7 * Long.BYTES + 2 * Integer.BYTES + CompactionState.SIZE;

    public RangeResponse(long startOffset, long offset, int leaderEpoch, RangeData data) {
        this(startOffset, offset, leaderEpoch, data, List.of());
    }

    public static RangeResponse createUnavailable(long offset) {
        return new RangeResponse(0, offset, LogPosition.NO_EPOCH, new RangeData.Unavailable());
    }

    /** The result refers to {@code message}. */
    public static RangeResponse readFrom(ByteBuf message, RangeRequest request) {
        long startOffset = Fields.readLong(message);
        long missingEndOffset = Fields.readLong(message);
        long offset = Fields.readLong(message);
        checkFormat(
                request.offset() <= offset && offset <= Math.max(request.offset(), request.anchorOffset()),
                "Repair response offset does not match the request: offset=%s, request=%s",
                offset,
                request);
        if (!message.isReadable()) {
            RangeData data =
                    missingEndOffset > offset ? new RangeData.Missing(missingEndOffset) : new RangeData.Unavailable();
            return new RangeResponse(startOffset, offset, LogPosition.NO_EPOCH, data);
        }

        Fields.requireBytes(message, Integer.BYTES);
        int leaderEpoch = message.readInt();
        OffsetRange range = new OffsetRange(Fields.readLong(message), Fields.readLong(message));
        long heldEndOffset = Fields.readLong(message);
        Fields.requireBytes(message, Long.BYTES + CompactionState.SIZE);
        WriteTimes times = new WriteTimes(message.readLong(), CompactionState.readFrom(message));
        checkFormat(
                0 <= range.startOffset()
                        && range.startOffset() < range.endOffset()
                        && range.endOffset() <= heldEndOffset,
                "Repair response has an invalid range and held end offset: range=%s, heldEndOffset=%s",
                range,
                heldEndOffset);
        List<EpochMarker> markers = EpochMarkerCodec.readEpochMarkersWithIds(message);
        return new RangeResponse(
                startOffset, offset, leaderEpoch, new RangeData.Records(message, range, heldEndOffset, times), markers);
    }

    public int getMaxSizeBytes() {
        return MAX_HEADER_SIZE + markers.size() * (EpochMarkerCodec.MARKER_BYTES + Long.BYTES) + getDataBytes();
    }

    public int getDataBytes() {
        return data instanceof RangeData.Records records ? records.data().readableBytes() : 0;
    }

    public void writeTo(ByteBuf message) {
        message.writeLong(startOffset).writeLong(data instanceof RangeData.Missing(long endOffset) ? endOffset : 0);
        message.writeLong(offset);
        if (data instanceof RangeData.Records(ByteBuf bytes, OffsetRange range, long heldEndOffset, WriteTimes times)) {
            message.writeInt(leaderEpoch).writeLong(range.startOffset()).writeLong(range.endOffset());
            message.writeLong(heldEndOffset).writeLong(times.writeTimeMs());
            times.compaction().writeTo(message);
            EpochMarkerCodec.writeEpochMarkersWithIds(message, markers);
            message.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
        }
    }
}
