package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import java.util.List;

/**
 * The epoch markers and the committed producer rows of a log at one time. Immutable and thread-safe.
 *
 * <p>It is encoded in pieces of at most 320 KiB. Each has a count and as many markers, and then a count and as many
 * rows. The suffix of {@link ProducerRows} and the IDs of the markers follow, except in pieces of earlier releases.
 */
public record HistoryImage(List<EpochMarker> markers, ProducerRows producers) {
    private static final int MAX_MARKERS_PER_PIECE = 2048;
    private static final int ESTIMATED_ROW_BYTES = 104;

    /** At least 1. */
    public int getPieceCount() {
        return Math.max(1, Math.max(Math.ceilDiv(markers.size(), MAX_MARKERS_PER_PIECE), producers.getPieceCount()));
    }

    public ByteBuf encodePiece(int pieceIndex, int formatVersion) {
        int startIndex = Math.clamp((long) pieceIndex * MAX_MARKERS_PER_PIECE, 0, markers.size());
        List<EpochMarker> pieceMarkers =
                markers.subList(startIndex, Math.min(startIndex + MAX_MARKERS_PER_PIECE, markers.size()));
        ByteBuf output = EpochMarkerCodec.writeEpochMarkers(Unpooled.buffer(), pieceMarkers);
        producers.encodePiece(pieceIndex, output, formatVersion);
        return EpochMarkerCodec.writeIds(output, pieceMarkers);
    }

    /** Returns an estimate of the heap that this image retains. */
    public long estimateHeapBytes() {
        return 2 * Integer.BYTES
                + (long) markers.size() * EpochMarkerCodec.MARKER_BYTES
                + (long) producers.getRowCount() * ESTIMATED_ROW_BYTES;
    }
}
