package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.storage.MarkerCodec;
import io.runflat.storage.file.FormatVersion;
import java.util.List;

/**
 * The epoch markers and the committed producer rows of a log at one time. Immutable and thread-safe.
 *
 * <p>It is encoded in pieces of at most 320 KiB. Each has a count and as many markers, and then a count and as many rows.
 */
public record HistoryImage(List<LogPosition> markers, ProducerRows producers) {
    private static final int MAX_MARKERS_PER_PIECE = 4096;
    private static final int VERSION_1_ROW_BYTES = 104;

    /** At least 1. */
    public int getPieceCount() {
        return Math.max(1, Math.max(Math.ceilDiv(markers.size(), MAX_MARKERS_PER_PIECE), producers.getPieceCount()));
    }

    public ByteBuf encodePiece(int pieceIndex) {
        int startIndex = Math.clamp((long) pieceIndex * MAX_MARKERS_PER_PIECE, 0, markers.size());
        ByteBuf output = MarkerCodec.writeMarkers(
                Unpooled.buffer(),
                markers.subList(startIndex, Math.min(startIndex + MAX_MARKERS_PER_PIECE, markers.size())));
        if (pieceIndex < producers.getPieceCount()) {
            producers.encodePiece(pieceIndex, output, FormatVersion.CURRENT);
        } else {
            output.writeInt(0);
        }
        return output;
    }

    /** Also an estimate of the heap that this image retains. */
    public long getVersion1SizeBytes() {
        return 2 * Integer.BYTES
                + (long) markers.size() * MarkerCodec.MARKER_BYTES
                + (long) producers.getRowCount() * VERSION_1_ROW_BYTES;
    }

    /** Format version 1 has the whole history in one piece. */
    public ByteBuf encodeVersion1() {
        ByteBuf output =
                MarkerCodec.writeMarkers(Unpooled.buffer(), markers).capacity(Math.toIntExact(getVersion1SizeBytes()));
        producers.encodeVersion1(output);
        return output;
    }
}
