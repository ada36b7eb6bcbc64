package io.runflat.replication.protocol;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.WriteTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link RangeRequest}.
 *
 * @param startOffset the start offset of the replica's log
 * @param offset the offset that {@code data} answers for: the requested one, or a higher one for an anchor
 * @param leaderEpoch the epoch of the first batch, if there is one
 * @param markers the replica's markers from the first batch to the end of the request
 * @param head the replica's remote head, from which the requester may learn that it needs no copy
 * @param isUnsorted whether the replica reads these records slowly, so that another one should be preferred
 */
public record RangeResponse(
        long startOffset,
        long offset,
        int leaderEpoch,
        RangeData data,
        List<EpochMarker> markers,
        @Nullable RemoteHead head,
        boolean isUnsorted) {
    /** Precedes a head. Any other response starts with a log start. */
    private static final long HEAD_PREFIX = -1;

    /** With records, takes the field of an unheld range, which earlier releases then ignore. */
    private static final long UNSORTED_FLAG = 1;

    private static final int MAX_HEADER_SIZE = 7 * Long.BYTES + 2 * Integer.BYTES + CompactionState.SIZE;

    public RangeResponse(long startOffset, long offset, int leaderEpoch, RangeData data) {
        this(startOffset, offset, leaderEpoch, data, List.of(), null, false);
    }

    public static RangeResponse createUnavailable(long offset) {
        return new RangeResponse(0, offset, LogPosition.NO_EPOCH, new RangeData.Unavailable());
    }

    /** The result refers to {@code message}. */
    public static RangeResponse readFrom(ByteBuf message, RangeRequest request) {
        long firstField = Fields.readLong(message);
        RemoteHead head = firstField == HEAD_PREFIX ? RemoteHead.readFrom(message) : null;
        long startOffset = head == null ? firstField : Fields.readLong(message);
        long missingEndOffset = Fields.readLong(message);
        long offset = Fields.readLong(message);
        checkFormat(
                request.offset() <= offset && offset <= Math.max(request.offset(), request.anchorOffset()),
                "Repair response offset does not match the request: offset=%s, request=%s",
                offset,
                request);
        if (!message.isReadable()) {
            return new RangeResponse(
                    startOffset,
                    offset,
                    LogPosition.NO_EPOCH,
                    decodeUnheldRange(offset, missingEndOffset),
                    List.of(),
                    head,
                    false);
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
                startOffset,
                offset,
                leaderEpoch,
                new RangeData.Records(message, range, heldEndOffset, times),
                markers,
                head,
                missingEndOffset == UNSORTED_FLAG);
    }

    private static RangeData decodeUnheldRange(long offset, long signedEndOffset) {
        if (signedEndOffset > offset) {
            return new RangeData.Missing(signedEndOffset);
        }
        return -signedEndOffset > offset ? new RangeData.Remote(-signedEndOffset) : new RangeData.Unavailable();
    }

    private long encodeUnheldRange() {
        return switch (data) {
            case RangeData.Missing(long endOffset) -> endOffset;
            case RangeData.Remote(long endOffset) -> -endOffset;
            case RangeData.Records _ -> isUnsorted ? UNSORTED_FLAG : 0;
            case RangeData.Unavailable _ -> 0;
        };
    }

    public int getMaxSizeBytes() {
        return MAX_HEADER_SIZE
                + (head == null ? 0 : Long.BYTES + head.getSizeBytes())
                + markers.size() * (EpochMarkerCodec.MARKER_BYTES + Long.BYTES)
                + getDataBytes();
    }

    public int getDataBytes() {
        return data instanceof RangeData.Records records ? records.data().readableBytes() : 0;
    }

    public void writeTo(ByteBuf message) {
        if (head != null) {
            head.writeTo(message.writeLong(HEAD_PREFIX));
        }
        message.writeLong(startOffset).writeLong(encodeUnheldRange());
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
