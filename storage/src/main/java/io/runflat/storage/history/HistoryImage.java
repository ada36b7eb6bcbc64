package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import java.util.List;

/**
 * The epoch markers, the committed producer rows and the transactions of a log at one time. Immutable and thread-safe.
 *
 * <p>It is encoded in pieces of at most 320 KiB. Each has a count and as many markers, and then a count and as many
 * rows. The suffix of {@link ProducerRows} and the IDs of the markers follow, except in pieces of earlier releases. The
 * last pieces have none of these, and end with a piece of the {@link TransactionImage}.
 */
public record HistoryImage(List<EpochMarker> markers, ProducerRows producers, TransactionImage transactions) {
    private static final int MAX_MARKERS_PER_PIECE = 2048;
    private static final int ESTIMATED_ROW_BYTES = 104;

    /** At least 1. */
    public int getPieceCount() {
        return countRowPieces() + transactions.getPieceCount();
    }

    public ByteBuf encodePiece(int pieceIndex, int formatVersion) {
        List<EpochMarker> pieceMarkers = TransactionImage.selectElements(markers, pieceIndex, MAX_MARKERS_PER_PIECE);
        ByteBuf output = EpochMarkerCodec.writeEpochMarkers(Unpooled.buffer(), pieceMarkers);
        producers.encodePiece(pieceIndex, output, formatVersion);
        EpochMarkerCodec.writeIds(output, pieceMarkers);
        if (pieceIndex >= countRowPieces()) {
            transactions.encodePiece(pieceIndex - countRowPieces(), output);
        }
        return output;
    }

    /** Returns an estimate of the heap that this image retains. */
    public long estimateHeapBytes() {
        return 2 * Integer.BYTES
                + (long) markers.size() * EpochMarkerCodec.MARKER_BYTES
                + (long) producers.getRowCount() * ESTIMATED_ROW_BYTES
                + transactions.estimateHeapBytes();
    }

    private int countRowPieces() {
        return Math.max(1, Math.max(Math.ceilDiv(markers.size(), MAX_MARKERS_PER_PIECE), producers.getPieceCount()));
    }
}
