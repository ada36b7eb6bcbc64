package io.runflat.storage.history;

import static io.runflat.storage.history.RowArray.APPEND_TIME;
import static io.runflat.storage.history.RowArray.PRODUCER_ID;
import static io.runflat.storage.history.RowArray.RING_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RangeChecksum;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.ProducerSummary;
import io.runflat.storage.RememberedBatch;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.file.FormatVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last five batches of each producer, with the checksums of their records. Owned by the shard's event loop.
 *
 * <p>The rows of idle producers move to {@link ProducerPage}s. Appends never read those, so a producer that returns on
 * a follower or in a replay starts a new row, which precedes the evicted one in every decision and later absorbs it.
 */
public final class ProducerTable implements ProducerHistory {
    private static final int MISSING = -1;

    /** Marks a batch from a placeholder or from a row of format version 1. It equals no computed checksum. */
    private static final int NO_CHECKSUM = 0;

    /** Null until the first row. */
    private @Nullable Long2LongHashMap rowsByProducerId;

    private RowArray rows = new RowArray();
    private UndoLog undoLog = new UndoLog();
    private InheritedRows inherited = new InheritedRows(new RowArray());
    private EvictedPages pages = new EvictedPages();
    private double inheritedRowFactor = InheritedRows.MIN_ROW_FACTOR;

    @Override
    public long classifyBatch(long producerId, short producerEpoch, int baseSequence, int recordCount) {
        int row = findRow(producerId);
        if (row == MISSING || rows.getBatchCount(row) == 0) {
            return baseSequence == 0 ? NEXT_IN_SEQUENCE : UNKNOWN_PRODUCER;
        }
        if (producerEpoch < rows.getEpoch(row)) {
            return STALE_PRODUCER_EPOCH;
        }
        if (producerEpoch > rows.getEpoch(row)) {
            return baseSequence == 0 ? NEXT_IN_SEQUENCE : OUT_OF_ORDER_SEQUENCE;
        }
        int nextSequence = rows.getNextSequence(row);
        if (baseSequence == nextSequence) {
            return NEXT_IN_SEQUENCE;
        }
        int slot = rows.findSlot(row, baseSequence, recordCount);
        if (slot != RowArray.NO_SLOT) {
            return rows.getBaseOffset(row, slot);
        }
        int distance = (nextSequence - baseSequence) & Integer.MAX_VALUE;
        if (baseSequence < 0 || distance > RowArray.MAX_RUN_LENGTH) {
            return OUT_OF_ORDER_SEQUENCE;
        }
        if (distance > rows.getRunLength(row)) {
            // The run of a producer that was evicted or forgotten can start at its first batch after that.
            boolean precedesRun = distance - recordCount >= rows.getRunLength(row);
            boolean mayHaveEarlierRun = findExpiredEndOffset(producerId) > 0 || pages.findPage(producerId) != null;
            return precedesRun && mayHaveEarlierRun ? OLD_DUPLICATE : OUT_OF_ORDER_SEQUENCE;
        }
        int oldestSlot = rows.locateSlot(row, rows.getBatchCount(row) - 1);
        int ringLength = (nextSequence - rows.getBaseSequence(row, oldestSlot)) & Integer.MAX_VALUE;
        return distance - recordCount >= ringLength ? OLD_DUPLICATE : OVERLAPPING_SEQUENCE;
    }

    @Override
    public @Nullable RememberedBatch findBatch(ByteBuf source, int index) {
        BatchSequence batch = readSequence(source, index);
        int checksum = computeRecordsChecksum(source, index);
        int row = findRow(batch.producerId());
        RememberedBatch found = row == MISSING ? null : rows.findBatch(row, batch, checksum);
        return found != null ? found : inherited.findBatch(batch, checksum);
    }

    @Override
    public boolean hasInheritedBatch(ByteBuf source, int index) {
        return inherited.containsSequences(readSequence(source, index));
    }

    @Override
    public long findExpiredEndOffset(long producerId) {
        return pages.getForgotten().findEndOffset(producerId);
    }

    @Override
    public boolean hasForgottenTransactionalProducers() {
        return pages.getForgotten().hasTransactionalIds();
    }

    @Override
    public boolean mayHaveEvictedBatches(long producerId) {
        return findEvictedPage(producerId) != null;
    }

    /** Returns the page that may have some of the producer's last five batches which its row lacks. */
    public @Nullable ProducerPage findEvictedPage(long producerId) {
        int row = findRow(producerId);
        boolean isComplete = row != MISSING
                && rows.getBatchCount(row) > 0
                && (rows.getBatchCount(row) == RING_SIZE || rows.getRunLength(row) == rows.getNextSequence(row));
        return isComplete ? null : pages.findPage(producerId);
    }

    /** Adds what {@code page} has of the producer to its row. Returns false if the page has nothing. */
    public boolean restoreRow(long producerId, ProducerPage page, byte[] pageBytes, long nowMs) {
        RowArray evicted = page.decodeRows(pageBytes, id -> id == producerId);
        if (evicted.getRowCount() == 0 || evicted.getBatchCount(0) == 0) {
            return false;
        }
        int row = findRow(producerId);
        if (row != MISSING && rows.getBatchCount(row) > 0) {
            rows.prependBatches(row, evicted, 0);
            return true;
        }
        if (row != MISSING) {
            removeRow(row);
        }
        row = rows.copyRow(evicted, 0);
        rows.setWord(row, APPEND_TIME, nowMs);
        getRowIndex().put(producerId, row);
        return true;
    }

    /** See {@link io.runflat.storage.ProducerLookup#encodeRow}. */
    public byte @Nullable [] encodeRow(long producerId, long endOffset) {
        if (!containsProducer(producerId)) {
            boolean mayBeLost = TransactionalProducerIds.isTransactional(producerId)
                    ? hasForgottenTransactionalProducers()
                    : findExpiredEndOffset(producerId) > 0;
            return mayBeLost ? null : new byte[0];
        }
        ProducerPage page = ProducerPage.createPage(rows, List.of(findRow(producerId)));
        return page.endOffset() > endOffset ? null : ByteBufUtil.getBytes(page.encodePage(Unpooled.buffer(), null));
    }

    public List<ProducerPage> listPages() {
        return pages.listPages();
    }

    /** Keeps only the bounds of {@code page}. Returns false if the table no longer has it. */
    public boolean forgetPage(ProducerPage page) {
        boolean isRemoved = pages.removePage(page);
        if (isRemoved) {
            pages.addForgotten(ExpiredProducers.NONE.addPage(page));
        }
        return isRemoved;
    }

    @Override
    public boolean containsProducer(long producerId) {
        int row = findRow(producerId);
        return row != MISSING && rows.getBatchCount(row) > 0;
    }

    @Override
    public long findLastBaseOffset(long producerId, short producerEpoch) {
        int row = findRow(producerId);
        return containsProducer(producerId) && rows.getEpoch(row) == producerEpoch
                ? rows.getBaseOffset(row, rows.locateSlot(row, 0))
                : -1;
    }

    @Override
    public List<ProducerSummary> listProducers() {
        return IntStream.range(0, rows.getRowCount())
                .filter(row -> rows.getBatchCount(row) > 0)
                .mapToObj(row -> new ProducerSummary(
                        rows.getWord(row, PRODUCER_ID),
                        rows.getEpoch(row),
                        (rows.getNextSequence(row) - 1) & Integer.MAX_VALUE,
                        rows.getWord(row, APPEND_TIME)))
                .toList();
    }

    public int getProducerCount() {
        return rows.getRowCount();
    }

    /**
     * Ignores a batch that the table already covers, and a control batch, since sequences continue across it.
     *
     * @param epochStartOffset where the batch's leader epoch starts
     */
    public void recordBatch(ByteBuf buffer, int index, long epochStartOffset, long nowMs) {
        if (RecordBatches.getProducerId(buffer, index) >= 0 && !RecordBatches.isControl(buffer, index)) {
            long logAppendTimeMs = RecordBatches.hasLogAppendTime(buffer, index)
                    ? RecordBatches.getMaxTimestamp(buffer, index)
                    : RowArray.NO_TIMESTAMP;
            addToRing(
                    readSequence(buffer, index),
                    computeRecordsChecksum(buffer, index),
                    logAppendTimeMs,
                    epochStartOffset,
                    nowMs);
        }
    }

    /** Has the effect of {@link #recordBatch} for a batch whose bytes are lost. */
    public void recordLostBatch(BatchSequence batch, long nowMs) {
        addToRing(batch, NO_CHECKSUM, RowArray.NO_TIMESTAMP, 0, nowMs);
    }

    public void advanceCommittedOffset(long offset) {
        undoLog.removeRecordsBelow(offset);
    }

    public void truncateTo(long offset) {
        undoLog.truncateTo(offset, rows, this::findRow);
        inherited.removeBatchesFrom(offset);
    }

    /**
     * Removes the batches at or above {@code offset}, in the rows from {@code firstRow} on. A decoded table needs this
     * if it is ahead of its log, because the log may never receive those batches. It records the ones that do arrive.
     */
    public void removeBatchesFrom(long offset, int firstRow) {
        truncateTo(offset);
        for (int row = firstRow; row < rows.getRowCount(); row++) {
            rows.removeBatchesFrom(row, offset);
        }
        pages.removeBatchesFrom(offset);
    }

    /**
     * Removes the {@link InheritedRows} that were copied before {@code cutoffMs}, and limits the others to about
     * {@code rowFactor} per row from now on.
     */
    public void expireInheritedRows(long cutoffMs, double rowFactor) {
        inheritedRowFactor = rowFactor;
        inherited.expireRows(cutoffMs);
        inherited.limitRows(rows, rowFactor);
    }

    /**
     * Returns, in ascending order, the producers whose last append was before {@code cutoffMs} and is below
     * {@code committedOffset}, unless {@code transactions} still has them. Removes the rows that have no batch.
     */
    long[] listIdleProducers(long cutoffMs, long committedOffset, TransactionHistory transactions) {
        LongStream.Builder producerIds = LongStream.builder();
        for (int row = rows.getRowCount() - 1; row >= 0; row--) {
            long producerId = rows.getWord(row, PRODUCER_ID);
            if (rows.getBatchCount(row) == 0) {
                removeRow(row);
            } else if (isIdle(row, cutoffMs, committedOffset) && transactions.findProducer(producerId) == null) {
                producerIds.add(producerId);
            }
        }
        return producerIds.build().sorted().toArray();
    }

    /** Returns the rows as of the committed offset, without copying them. */
    public ProducerRows captureCommittedRows(long nowMs) {
        InheritedRows committed = new InheritedRows(inherited.getRows().createCopy());
        committed.removeBatchesFrom(undoLog.getFirstOffset());
        return new ProducerRows(
                copyCommittedRows(), committed.getRows(), pages.listPages(), pages.getForgotten(), nowMs);
    }

    /** Returns the remembered committed batches that start in the range, in offset order. */
    public List<BatchSequence> listCommittedBatches(long startOffset, long endOffset) {
        RowArray committedRows = copyCommittedRows();
        List<BatchSequence> batches = new ArrayList<>();
        for (int row = 0; row < committedRows.getRowCount(); row++) {
            for (int age = 0; age < committedRows.getBatchCount(row); age++) {
                int slot = committedRows.locateSlot(row, age);
                long baseOffset = committedRows.getBaseOffset(row, slot);
                if (baseOffset >= startOffset && baseOffset < endOffset) {
                    batches.add(committedRows.getBatch(row, slot));
                }
            }
        }
        batches.sort(Comparator.comparingLong(BatchSequence::baseOffset));
        return batches;
    }

    /**
     * Adds the rows of one piece of {@link ProducerRows}. After a {@link MalformedDataException}, discard the table.
     */
    public void decodePiece(ByteBuf input, int formatVersion, long nowMs) {
        int startRow = rows.getRowCount();
        ProducerRows.decodeRows(rows, input, formatVersion, nowMs);
        for (int row = startRow; row < rows.getRowCount(); row++) {
            if (getRowIndex().put(rows.getWord(row, PRODUCER_ID), row) != MISSING) {
                throw new MalformedDataException("Producer " + rows.getWord(row, PRODUCER_ID) + " is repeated");
            }
        }
        if (formatVersion != FormatVersion.FIRST && input.isReadable()) {
            ProducerRows.decodeTimes(rows, startRow, input);
            pages.addForgotten(ProducerRows.decodeExpired(input));
            int inheritedStartRow = inherited.getRows().getRowCount();
            ProducerRows.decodeRows(inherited.getRows(), input, formatVersion, nowMs);
            ProducerRows.decodeTimes(inherited.getRows(), inheritedStartRow, input);
        }
        if (formatVersion < FormatVersion.FIFTH) {
            // Earlier releases neither recorded those expirations, nor limited the copies of a directory.
            pages.addForgotten(ExpiredProducers.TRANSACTIONAL);
            inherited.limitRows(rows, inheritedRowFactor);
        }
    }

    /** Takes over the content of {@code other}, which must not be used afterwards. */
    public void replaceWith(ProducerTable other) {
        rows = other.rows;
        rowsByProducerId = other.rowsByProducerId;
        undoLog = other.undoLog;
        inherited = other.inherited;
        pages = other.pages;
    }

    EvictedPages getPages() {
        return pages;
    }

    /** Moves the producer's row to the end of {@code target} if it is still idle, after absorbing its row there. */
    void moveIdleRow(long producerId, long cutoffMs, long committedOffset, RowArray target, int targetRow) {
        int row = findRow(producerId);
        if (row == MISSING || !isIdle(row, cutoffMs, committedOffset)) {
            return;
        }
        int movedRow = target.copyRow(rows, row);
        if (targetRow >= 0) {
            target.prependBatches(movedRow, target, targetRow);
        }
        removeRow(row);
    }

    private boolean isIdle(int row, long cutoffMs, long committedOffset) {
        return rows.getBatchCount(row) > 0
                && rows.getWord(row, APPEND_TIME) < cutoffMs
                && rows.getBaseOffset(row, rows.getNewestSlot(row)) < committedOffset;
    }

    private static BatchSequence readSequence(ByteBuf buffer, int index) {
        return new BatchSequence(
                RecordBatches.getBaseOffset(buffer, index),
                RecordBatches.getProducerId(buffer, index),
                RecordBatches.getProducerEpoch(buffer, index),
                RecordBatches.getBaseSequence(buffer, index),
                RecordBatches.getRecordCount(buffer, index));
    }

    private void addToRing(BatchSequence batch, int checksum, long logAppendTimeMs, long epochStartOffset, long nowMs) {
        int row = findRow(batch.producerId());
        if (row == MISSING) {
            row = rows.addRow();
            rows.setWord(row, PRODUCER_ID, batch.producerId());
            getRowIndex().put(batch.producerId(), row);
        }
        if (rows.getBatchCount(row) > 0 && batch.baseOffset() <= rows.getBaseOffset(row, rows.getNewestSlot(row))) {
            return;
        }
        if (rows.getBatchCount(row) > 0 && rows.getBaseOffset(row, rows.getNewestSlot(row)) < epochStartOffset) {
            inherited.addCopy(rows, row, inheritedRowFactor, nowMs);
        }
        boolean continuesRing =
                batch.producerEpoch() == rows.getEpoch(row) && batch.baseSequence() == rows.getNextSequence(row);
        int batchCount = continuesRing ? Math.min(rows.getBatchCount(row) + 1, RING_SIZE) : 1;
        long runLength = (continuesRing ? rows.getRunLength(row) : 0) + batch.recordCount();
        int slot = (rows.getNewestSlot(row) + 1) % RING_SIZE;
        undoLog.addRecord(batch.baseOffset(), rows, row, slot);
        rows.setState(row, runLength, batch.producerEpoch(), batchCount, slot);
        rows.setWord(row, APPEND_TIME, nowMs);
        rows.setBatch(row, slot, batch.baseOffset(), batch.baseSequence(), batch.recordCount(), checksum);
        rows.setLogAppendTimeMs(row, slot, logAppendTimeMs);
    }

    private RowArray copyCommittedRows() {
        RowArray committedRows = rows.createCopy();
        undoLog.revertBatches(Long.MIN_VALUE, committedRows, this::findRow);
        return committedRows;
    }

    private int findRow(long producerId) {
        return rowsByProducerId == null ? MISSING : (int) rowsByProducerId.get(producerId);
    }

    private Long2LongHashMap getRowIndex() {
        if (rowsByProducerId == null) {
            rowsByProducerId = new Long2LongHashMap(MISSING);
        }
        return rowsByProducerId;
    }

    private void removeRow(int row) {
        getRowIndex().remove(rows.getWord(row, PRODUCER_ID));
        rows.removeRow(row);
        if (row < rows.getRowCount()) {
            getRowIndex().put(rows.getWord(row, PRODUCER_ID), row);
        }
        if (rows.getRowCount() < getRowIndex().capacity() / 8) {
            getRowIndex().compact();
        }
    }

    /**
     * Excludes the header, unlike the batch's own checksum: LogAppendTime rewrites it, and some clients take new
     * timestamps for a retry.
     */
    private static int computeRecordsChecksum(ByteBuf buffer, int index) {
        int value = RangeChecksum.computeChecksum(
                buffer,
                index + RecordBatches.HEADER_SIZE,
                RecordBatches.getSize(buffer, index) - RecordBatches.HEADER_SIZE);
        return value == NO_CHECKSUM ? ~NO_CHECKSUM : value;
    }
}
