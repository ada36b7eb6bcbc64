package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;

/**
 * An immutable copy of a {@link ProducerTable}, which any thread may encode. A piece is a row count and that many rows.
 * Append times are written as ages, which no clock jump can falsify.
 */
public final class ProducerRows {
    public static final int MAX_PIECE_BYTES = Integer.BYTES + RowArray.PAGE_ROW_COUNT * RowArray.ROW_WORDS * Long.BYTES;

    private final RowArray rows;
    private final long captureTimeMs;

    ProducerRows(RowArray rows, long captureTimeMs) {
        this.rows = rows;
        this.captureTimeMs = captureTimeMs;
    }

    public static int getRowBytes(int formatVersion) {
        return getRowWords(formatVersion) * Long.BYTES;
    }

    static int getRowWords(int formatVersion) {
        return formatVersion == 1 ? RowArray.VERSION_1_ROW_WORDS : RowArray.ROW_WORDS;
    }

    public int getRowCount() {
        return rows.getRowCount();
    }

    /** Returns 0 for an empty table. */
    public int getPieceCount() {
        return Math.ceilDiv(rows.getRowCount(), RowArray.PAGE_ROW_COUNT);
    }

    public void encodePiece(int pieceIndex, ByteBuf output, int formatVersion) {
        int startRow = pieceIndex * RowArray.PAGE_ROW_COUNT;
        encodeRows(startRow, Math.min(startRow + RowArray.PAGE_ROW_COUNT, rows.getRowCount()), output, formatVersion);
    }

    /** Writes all rows as one piece of any size, as readers of version 1 expect. */
    public void encodeVersion1(ByteBuf output) {
        encodeRows(0, rows.getRowCount(), output, 1);
    }

    private void encodeRows(int startRow, int endRow, ByteBuf output, int formatVersion) {
        int rowWords = getRowWords(formatVersion);
        output.writeInt(endRow - startRow).ensureWritable((endRow - startRow) * rowWords * Long.BYTES);
        for (int row = startRow; row < endRow; row++) {
            for (int wordIndex = 0; wordIndex < rowWords; wordIndex++) {
                long word = rows.getWord(row, wordIndex);
                output.writeLong(wordIndex == RowArray.APPEND_TIME ? captureTimeMs - word : word);
            }
        }
    }
}
