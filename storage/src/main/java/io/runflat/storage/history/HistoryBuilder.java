package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.EpochMarkerCodec;
import io.runflat.storage.file.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Validates and accumulates the pieces of a {@link HistoryImage}, apart from the tables that it will replace. */
public final class HistoryBuilder {
    private final List<EpochMarker> markers = new ArrayList<>();
    private final ProducerTable producers = new ProducerTable();
    private final List<ProducerPage> unqueuedPages = new ArrayList<>();
    private @Nullable TransactionTable transactions;

    /** The first {@code truncatedRowCount} rows have no batch at or above this offset. */
    private long truncatedOffset = Long.MAX_VALUE;

    private int truncatedRowCount;

    /** @throws io.runflat.common.MalformedDataException if the piece is invalid; this builder is then unusable */
    public HistoryBuilder addPiece(ByteBuf input, int formatVersion, long nowMs) {
        if (!input.isReadable()) {
            return this;
        }
        if (formatVersion >= FormatVersion.FIFTH
                && input.isReadable(Integer.BYTES)
                && input.getInt(input.readerIndex()) < 0) {
            addTaggedPiece(input.readInt(), input);
            return this;
        }
        int startIndex = markers.size();
        EpochMarkerCodec.readEpochMarkers(input, markers);
        producers.decodePiece(input, formatVersion, nowMs);
        if (formatVersion != FormatVersion.FIRST && input.isReadable()) {
            EpochMarkerCodec.readIds(input, markers.subList(startIndex, markers.size()));
        }
        if (formatVersion >= FormatVersion.FOURTH && input.isReadable()) {
            transactions = Objects.requireNonNullElseGet(transactions, TransactionTable::new);
            transactions.addImage(TransactionImage.decodePiece(input, nowMs));
        }
        return this;
    }

    /** Offers the pages that were added since the previous call for writing, and forgets those that are refused. */
    public void queuePages(Predicate<PageContent> tryAddPage) {
        for (ProducerPage page : unqueuedPages) {
            if (!tryAddPage.test(page.content())) {
                producers.forgetPage(page);
            }
        }
        unqueuedPages.clear();
    }

    private void addTaggedPiece(int tag, ByteBuf input) {
        if (tag == HistoryImage.PAGE_TAG) {
            ProducerPage page = ProducerPage.decodePage(input);
            producers.getPages().addPage(page);
            unqueuedPages.add(page);
        } else {
            checkFormat(tag == HistoryImage.FORGOTTEN_TRANSACTIONAL_IDS_TAG, "Unknown history piece: tag=%s", tag);
            producers.getPages().addForgotten(ExpiredProducers.TRANSACTIONAL);
        }
    }

    /**
     * Returns the table for a log that continues at {@code endOffset}, or null if there were no transactions.
     *
     * @throws io.runflat.common.MalformedDataException if it reflects a batch at or above {@code endOffset}
     */
    public @Nullable TransactionTable getTransactions(long endOffset) {
        checkFormat(
                transactions == null || transactions.endsAtOrBelow(endOffset),
                "Transaction history is ahead of its log: endOffset=%s",
                endOffset);
        return transactions;
    }

    /** Removes the batches at or above {@code offset}. A repeated call visits only the rows that were added since. */
    public void removeBatchesFrom(long offset) {
        producers.removeBatchesFrom(offset, offset == truncatedOffset ? truncatedRowCount : 0);
        truncatedOffset = offset;
        truncatedRowCount = producers.getProducerCount();
    }

    /** Returns {@link LogPosition#EMPTY} if there is no marker. */
    public LogPosition getLastEpochMarker() {
        return markers.isEmpty() ? LogPosition.EMPTY : markers.getLast().getPosition();
    }

    public HistoryImage createImage(long nowMs) {
        return new HistoryImage(
                List.copyOf(markers),
                producers.captureCommittedRows(nowMs),
                transactions == null ? TransactionImage.EMPTY : transactions.captureImage(Long.MAX_VALUE, nowMs));
    }

    /** Replaces the content of both tables. This builder is unusable afterwards. */
    public void moveTo(EpochTable epochTable, ProducerTable producerTable) {
        epochTable.replaceEpochMarkers(markers);
        producerTable.replaceWith(producers);
    }

    /** Returns the last epoch that starts at or below {@code offset}, or {@link LogPosition#NO_EPOCH}. */
    public int findEpochOfOffset(long offset) {
        EpochTable table = new EpochTable(() -> offset);
        table.replaceEpochMarkers(markers);
        return table.findEpochOfOffset(offset);
    }
}
