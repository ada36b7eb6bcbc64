package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.UploadedLog;
import io.runflat.storage.file.FormatVersion;
import java.util.Objects;

/** Continues a copy of a log's committed history with uploaded batches, so that the log can skip to their end. */
public final class HistoryExtension {
    /** Beyond this many new producers, it forgets those that were idle during the previous as many. */
    private static final int MAX_ADDED_PRODUCER_COUNT = 20_000;

    private final EpochTable epochs = new EpochTable(this::getEndOffset);
    private final ProducerTable producers = new ProducerTable();
    private final TransactionTable transactions;

    private long endOffset;
    private long pruneOffset;
    private int prunedProducerCount;

    /**
     * @param startOffset the batches continue here. If it is above {@code committed}, those in between are deleted, and
     *     may have ended any transaction
     */
    public HistoryExtension(LogSnapshot committed, long startOffset, long nowMs) {
        HistoryBuilder builder = new HistoryBuilder();
        for (int pieceIndex = 0; pieceIndex < committed.getPieceCount(); pieceIndex++) {
            // This format has no pages, whose files only the log's own table keeps.
            SnapshotPiece piece = committed.encodePiece(pieceIndex, FormatVersion.FOURTH);
            builder.addPiece(Unpooled.wrappedBuffer(piece.history()), piece.formatVersion(), nowMs);
        }
        long committedOffset = committed.start().offset();
        builder.removeBatchesFrom(committedOffset);
        TransactionTable table = startOffset > committedOffset ? null : builder.getTransactions(committedOffset);
        this.transactions = Objects.requireNonNullElseGet(table, TransactionTable::new);
        this.endOffset = Math.max(startOffset, committedOffset);
        builder.moveTo(epochs, producers);
        epochs.removeEpochsAbove(epochs.findEpochOfOffset(committedOffset - 1));
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** {@code piece} starts at or below {@link #getEndOffset}. */
    public void addPiece(UploadedLog.Piece piece, long nowMs) {
        piece.markers().forEach(this::addEpochMarker);
        long pieceEndOffset = piece.range().endOffset();
        if (pieceEndOffset <= endOffset) {
            return;
        }
        if (piece.batches() == null) {
            OffsetRange lost = new OffsetRange(endOffset, pieceEndOffset);
            transactions.abortOpenTransactions(lost);
            transactions.advanceCommittedOffset(pieceEndOffset);
            transactions.addUnreadRange(lost);
        } else {
            ByteBuf batches = Unpooled.wrappedBuffer(piece.batches());
            RecordBatches.visitBatches(
                    batches, 0, batches.writerIndex(), endOffset, pieceEndOffset, (buffer, index) -> {
                        addBatch(buffer, index, nowMs);
                        return true;
                    });
        }
        endOffset = pieceEndOffset;
        producers.advanceCommittedOffset(endOffset);
        transactions.advanceCommittedOffset(endOffset);
        if (producers.getProducerCount() > prunedProducerCount + MAX_ADDED_PRODUCER_COUNT) {
            removeIdleProducers();
        }
    }

    /** The snapshot's history ends with {@code lastMarker}. */
    public LogSnapshot createSnapshot(EpochMarker lastMarker, long nowMs) {
        addEpochMarker(lastMarker);
        return new ImageSnapshot(
                new LogPosition(lastMarker.epoch(), endOffset),
                new HistoryImage(
                        epochs.listEpochMarkers(Long.MAX_VALUE),
                        producers.captureCommittedRows(nowMs),
                        transactions.captureImage(Long.MAX_VALUE, nowMs)));
    }

    private void addEpochMarker(EpochMarker marker) {
        if (marker.epoch() > epochs.getEndEpoch()) {
            epochs.appendEpochMarker(marker.epoch(), marker.offset(), marker.id());
        }
    }

    private void addBatch(ByteBuf buffer, int index, long nowMs) {
        producers.recordBatch(
                buffer, index, epochs.findEpochStartOffset(RecordBatches.getLeaderEpoch(buffer, index)), nowMs);
        if (RecordBatches.isTransactional(buffer, index)) {
            transactions.recordBatch(buffer, index, nowMs);
        }
    }

    private void removeIdleProducers() {
        transactions.expireProducers(Long.MAX_VALUE);
        RowArray removedRows = new RowArray();
        for (long producerId : producers.listIdleProducers(Long.MAX_VALUE, pruneOffset, transactions)) {
            producers.moveIdleRow(producerId, Long.MAX_VALUE, pruneOffset, removedRows, -1);
        }
        pruneOffset = endOffset;
        prunedProducerCount = producers.getProducerCount();
    }

    private record ImageSnapshot(LogPosition start, HistoryImage history) implements LogSnapshot {
        @Override
        public int getFirstEpoch() {
            return history.markers().getFirst().epoch();
        }

        @Override
        public int getPieceCount() {
            return history.getPieceCount();
        }

        @Override
        public SnapshotPiece encodePiece(int pieceIndex, int formatVersion) {
            return new SnapshotPiece(
                    start,
                    pieceIndex == 0,
                    pieceIndex == getPieceCount() - 1,
                    formatVersion,
                    ByteBufUtil.getBytes(history.encodePiece(pieceIndex, formatVersion)));
        }
    }
}
