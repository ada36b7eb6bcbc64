package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import io.runflat.storage.file.FormatVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epoch markers, the committed producer rows and the transactions of a log at one time. Immutable and thread-safe.
 *
 * <p>It is encoded in pieces of at most 320 KiB. Each has a count and as many markers, and then a count and as many
 * rows. The suffix of {@link ProducerRows} and the IDs of the markers follow, except in pieces of earlier releases. The
 * next pieces have none of these, and end with a piece of the {@link TransactionImage}.
 *
 * <p>Format version 5 adds pieces that start with a negative tag: one if transactional producers are forgotten, and one
 * per {@link ProducerPage}. They are empty in earlier formats.
 */
public record HistoryImage(List<EpochMarker> markers, ProducerRows producers, TransactionImage transactions) {
    static final int PAGE_TAG = -1;
    static final int FORGOTTEN_TRANSACTIONAL_IDS_TAG = -2;

    private static final int MAX_MARKERS_PER_PIECE = 2048;
    private static final int ESTIMATED_ROW_BYTES = 104;

    /** At least 1. */
    public int getPieceCount() {
        return locateFirstPage() + producers.getPages().size();
    }

    /** Returns the page that the piece encodes, if any. */
    public @Nullable ProducerPage findPage(int pieceIndex, int formatVersion) {
        return formatVersion >= FormatVersion.FIFTH && pieceIndex >= locateFirstPage()
                ? producers.getPages().get(pieceIndex - locateFirstPage())
                : null;
    }

    /** For the directory's own checkpoint, which refers to the files of the pages. */
    public ByteBuf encodePiece(int pieceIndex, int formatVersion) {
        return encodePiece(pieceIndex, formatVersion, null);
    }

    /** {@code pageBytes} is the content of {@link #findPage}, if the piece is to contain it. */
    public ByteBuf encodePiece(int pieceIndex, int formatVersion, byte @Nullable [] pageBytes) {
        ProducerPage page = findPage(pieceIndex, formatVersion);
        if (page != null) {
            return page.encodePage(Unpooled.buffer().writeInt(PAGE_TAG), pageBytes);
        }
        if (pieceIndex >= countRowPieces() + transactions.getPieceCount()) {
            return formatVersion >= FormatVersion.FIFTH
                    ? Unpooled.copyInt(FORGOTTEN_TRANSACTIONAL_IDS_TAG)
                    : Unpooled.EMPTY_BUFFER;
        }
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

    private int locateFirstPage() {
        return countRowPieces() + transactions.getPieceCount() + (producers.hasForgottenTransactionalIds() ? 1 : 0);
    }

    private int countRowPieces() {
        return Math.max(1, Math.max(Math.ceilDiv(markers.size(), MAX_MARKERS_PER_PIECE), producers.getPieceCount()));
    }
}
