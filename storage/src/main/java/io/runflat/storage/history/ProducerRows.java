package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.ElementCounts;
import io.runflat.storage.file.FormatVersion;
import java.util.List;

/**
 * An immutable copy of a {@link ProducerTable}, which any thread may encode. A piece is a row count and that many rows.
 * Append times are written as ages, which no clock jump can falsify.
 *
 * <p>A piece may have a suffix, which release 0.2.0 ignores: the LogAppendTimes of its rows, the
 * {@link ExpiredProducers}, and a count and that many {@link InheritedRows} with their LogAppendTimes. Inherited rows
 * have pieces of their own.
 */
public final class ProducerRows {
    public static final int MAX_PIECE_BYTES =
            64 + RowArray.PAGE_ROW_COUNT * (RowArray.ROW_WORDS + RowArray.RING_SIZE) * Long.BYTES;

    private final RowArray rows;
    private final RowArray inheritedRows;
    private final List<ProducerPage> pages;
    private final ExpiredProducers expired;

    /** For a format without pages, whose reader has to treat their producers as forgotten. */
    private final ExpiredProducers expiredOrEvicted;

    private final long captureTimeMs;

    ProducerRows(
            RowArray rows,
            RowArray inheritedRows,
            List<ProducerPage> pages,
            ExpiredProducers expired,
            long captureTimeMs) {
        this.rows = rows;
        this.inheritedRows = inheritedRows;
        this.pages = pages;
        this.expired = expired;
        this.expiredOrEvicted =
                pages.stream().reduce(expired, ExpiredProducers::addPage, ExpiredProducers::addProducers);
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

    /** These have pieces of their own in a {@link HistoryImage}. */
    public List<ProducerPage> getPages() {
        return pages;
    }

    boolean hasForgottenTransactionalIds() {
        return expired.hasTransactionalIds();
    }

    /** Returns 0 for an empty table. */
    public int getPieceCount() {
        return Math.max(countPages(rows) + countPages(inheritedRows), expiredOrEvicted.endOffset() == 0 ? 0 : 1);
    }

    public void encodePiece(int pieceIndex, ByteBuf output, int formatVersion) {
        int startRow = locatePage(rows, pieceIndex);
        int endRow = locatePage(rows, pieceIndex + 1);
        encodeRows(rows, startRow, endRow, output, formatVersion);
        if (formatVersion == 1) {
            return;
        }
        encodeTimes(rows, startRow, endRow, output);
        ExpiredProducers bounds = formatVersion < FormatVersion.FIFTH ? expiredOrEvicted : expired;
        output.writeLong(bounds.minProducerId())
                .writeLong(bounds.maxProducerId())
                .writeLong(bounds.endOffset());
        int inheritedStartRow = locatePage(inheritedRows, pieceIndex - countPages(rows));
        int inheritedEndRow = locatePage(inheritedRows, pieceIndex - countPages(rows) + 1);
        encodeRows(inheritedRows, inheritedStartRow, inheritedEndRow, output, formatVersion);
        encodeTimes(inheritedRows, inheritedStartRow, inheritedEndRow, output);
    }

    /** Reads a count and adds that many rows to {@code target}. */
    static void decodeRows(RowArray target, ByteBuf input, int formatVersion, long nowMs) {
        int rowWords = getRowWords(formatVersion);
        for (int count = ElementCounts.readCount(input, getRowBytes(formatVersion)); count > 0; count--) {
            int row = target.addRow();
            for (int wordIndex = 0; wordIndex < rowWords; wordIndex++) {
                long word = input.readLong();
                target.setWord(row, wordIndex, wordIndex == RowArray.APPEND_TIME ? nowMs - word : word);
            }
            checkFormat(
                    target.getBatchCount(row) <= RowArray.RING_SIZE
                            && target.getNewestSlot(row) < RowArray.RING_SIZE
                            && target.getWord(row, RowArray.PRODUCER_ID) >= 0,
                    "Producer row is invalid: producerId=%s, state=%s",
                    target.getWord(row, RowArray.PRODUCER_ID),
                    target.getWord(row, RowArray.STATE));
        }
    }

    /** Reads the LogAppendTimes of the rows from {@code startRow} on. */
    static void decodeTimes(RowArray target, int startRow, ByteBuf input) {
        int rowCount = ElementCounts.readCount(input, RowArray.RING_SIZE * Long.BYTES);
        checkFormat(
                rowCount <= target.getRowCount() - startRow,
                "LogAppendTimes exceed the rows: timeRowCount=%s, rowCount=%s",
                rowCount,
                target.getRowCount() - startRow);
        for (int row = startRow; row < startRow + rowCount; row++) {
            for (int slot = 0; slot < RowArray.RING_SIZE; slot++) {
                target.setLogAppendTimeMs(row, slot, input.readLong());
            }
        }
    }

    static ExpiredProducers decodeExpired(ByteBuf input) {
        checkFormat(
                input.isReadable(3 * Long.BYTES),
                "Bounds of the expired producers are truncated: readableBytes=%s, expectedBytes=%s",
                input.readableBytes(),
                3 * Long.BYTES);
        return new ExpiredProducers(input.readLong(), input.readLong(), input.readLong(), false);
    }

    private static int countPages(RowArray source) {
        return Math.ceilDiv(source.getRowCount(), RowArray.PAGE_ROW_COUNT);
    }

    /** Returns the first row of a page, clamped to the rows that exist. */
    private static int locatePage(RowArray source, int pageIndex) {
        return Math.clamp((long) pageIndex * RowArray.PAGE_ROW_COUNT, 0, source.getRowCount());
    }

    private void encodeRows(RowArray source, int startRow, int endRow, ByteBuf output, int formatVersion) {
        int rowWords = getRowWords(formatVersion);
        output.writeInt(endRow - startRow).ensureWritable((endRow - startRow) * rowWords * Long.BYTES);
        for (int row = startRow; row < endRow; row++) {
            for (int wordIndex = 0; wordIndex < rowWords; wordIndex++) {
                long word = source.getWord(row, wordIndex);
                output.writeLong(wordIndex == RowArray.APPEND_TIME ? captureTimeMs - word : word);
            }
        }
    }

    private static void encodeTimes(RowArray source, int startRow, int endRow, ByteBuf output) {
        int rowCount = source.hasLogAppendTimes() ? endRow - startRow : 0;
        output.writeInt(rowCount);
        for (int row = startRow; row < startRow + rowCount; row++) {
            for (int slot = 0; slot < RowArray.RING_SIZE; slot++) {
                output.writeLong(source.getLogAppendTimeMs(row, slot));
            }
        }
    }
}
