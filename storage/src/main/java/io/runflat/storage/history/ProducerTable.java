package io.runflat.storage.history;

import static io.runflat.storage.history.RowArray.APPEND_TIME;
import static io.runflat.storage.history.RowArray.PRODUCER_ID;
import static io.runflat.storage.history.RowArray.RING_SIZE;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.RememberedBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The last five batches of each producer, with the checksums of their records. Owned by the shard's event loop. */
public final class ProducerTable implements ProducerHistory {
    private static final int MISSING = -1;

    /** Marks a batch from a placeholder or from a row of format version 1. It equals no computed checksum. */
    private static final int NO_CHECKSUM = 0;

    private Long2LongHashMap rowsByProducerId = new Long2LongHashMap(MISSING);
    private RowArray rows = new RowArray();
    private UndoLog undoLog = new UndoLog();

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
        int slot = findSlot(rows, row, baseSequence, recordCount);
        if (slot != MISSING) {
            return rows.getBaseOffset(row, slot);
        }
        int distance = (nextSequence - baseSequence) & Integer.MAX_VALUE;
        if (baseSequence < 0 || distance > rows.getRunLength(row)) {
            return OUT_OF_ORDER_SEQUENCE;
        }
        int oldestSlot = rows.locateSlot(row, rows.getBatchCount(row) - 1);
        int ringLength = (nextSequence - rows.getBaseSequence(row, oldestSlot)) & Integer.MAX_VALUE;
        return distance - recordCount >= ringLength ? OLD_DUPLICATE : OVERLAPPING_SEQUENCE;
    }

    @Override
    public boolean hasSameChecksum(ByteBuf source, int index) {
        int row = findRow(RecordBatches.getProducerId(source, index));
        return row != MISSING && findSlotWithChecksum(rows, row, source, index) != MISSING;
    }

    @Override
    public @Nullable RememberedBatches captureBatches() {
        if (rows.getRowCount() == 0) {
            return null;
        }
        RowArray copy = rows.createCopy();
        return (source, index) -> findBaseOffset(copy, source, index);
    }

    private static long findBaseOffset(RowArray rows, ByteBuf source, int index) {
        long producerId = RecordBatches.getProducerId(source, index);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (rows.getWord(row, PRODUCER_ID) == producerId
                    && rows.getEpoch(row) == RecordBatches.getProducerEpoch(source, index)) {
                int slot = findSlotWithChecksum(rows, row, source, index);
                return slot == MISSING ? RememberedBatches.NOT_FOUND : rows.getBaseOffset(row, slot);
            }
        }
        return RememberedBatches.NOT_FOUND;
    }

    private static int findSlotWithChecksum(RowArray rows, int row, ByteBuf source, int index) {
        int slot = findSlot(
                rows, row, RecordBatches.getBaseSequence(source, index), RecordBatches.getRecordCount(source, index));
        return slot != MISSING && rows.getChecksum(row, slot) == computeRecordsChecksum(source, index) ? slot : MISSING;
    }

    @Override
    public boolean containsProducer(long producerId) {
        return findRow(producerId) != MISSING;
    }

    public int getProducerCount() {
        return rows.getRowCount();
    }

    /** Ignores a batch that the table already covers, since a checkpoint has committed batches beside their rows. */
    public void recordBatch(ByteBuf buffer, int index, long nowMs) {
        long producerId = RecordBatches.getProducerId(buffer, index);
        if (producerId >= 0) {
            BatchSequence batch = new BatchSequence(
                    RecordBatches.getBaseOffset(buffer, index),
                    producerId,
                    RecordBatches.getProducerEpoch(buffer, index),
                    RecordBatches.getBaseSequence(buffer, index),
                    RecordBatches.getRecordCount(buffer, index));
            addToRing(batch, computeRecordsChecksum(buffer, index), nowMs);
        }
    }

    /** Has the effect of {@link #recordBatch(ByteBuf, int, long)} for a batch whose bytes are lost. */
    public void recordLostBatch(BatchSequence batch, long nowMs) {
        addToRing(batch, NO_CHECKSUM, nowMs);
    }

    public void advanceCommittedOffset(long offset) {
        undoLog.removeRecordsBelow(offset);
    }

    public void truncateTo(long offset) {
        undoLog.truncateTo(offset, rows, this::findRow);
    }

    /**
     * Removes the batches at or above {@code offset}, in the rows from {@code firstRow} on. A decoded table needs this
     * if it is ahead of its log, because the log may never receive those batches. It records the ones that do arrive.
     */
    public void removeBatchesFrom(long offset, int firstRow) {
        truncateTo(offset);
        for (int row = firstRow; row < rows.getRowCount(); row++) {
            while (rows.getBatchCount(row) > 0 && rows.getBaseOffset(row, rows.getNewestSlot(row)) >= offset) {
                long runLength = rows.getRunLength(row) - rows.getRecordCount(row, rows.getNewestSlot(row));
                rows.setState(row, runLength, rows.getEpoch(row), rows.getBatchCount(row) - 1, rows.locateSlot(row, 1));
            }
        }
    }

    /** Removes the producers whose last append was before {@code cutoffMs} and is below {@code committedOffset}. */
    public void expireProducers(long cutoffMs, long committedOffset) {
        int previousCount = rows.getRowCount();
        for (int row = previousCount - 1; row >= 0; row--) {
            boolean expired = rows.getWord(row, APPEND_TIME) < cutoffMs
                    && rows.getBaseOffset(row, rows.getNewestSlot(row)) < committedOffset;
            if (expired || rows.getBatchCount(row) == 0) {
                removeRow(row);
            }
        }
        if (rows.getRowCount() < previousCount && rows.getRowCount() < rowsByProducerId.capacity() / 8) {
            rowsByProducerId.compact();
        }
    }

    /** Returns the rows as of the committed offset, without copying them. */
    public ProducerRows captureCommittedRows(long nowMs) {
        return new ProducerRows(copyCommittedRows(), nowMs);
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

    /** Adds the rows of one piece of {@link ProducerRows}. After a {@link MalformedDataException}, discard the table. */
    public void decodePiece(ByteBuf input, int formatVersion, long nowMs) {
        addRows(input, ElementCounts.readCount(input, ProducerRows.getRowBytes(formatVersion)), formatVersion, nowMs);
    }

    /** Takes over the content of {@code other}, which must not be used afterwards. */
    public void replaceWith(ProducerTable other) {
        rows = other.rows;
        rowsByProducerId = other.rowsByProducerId;
        undoLog = other.undoLog;
    }

    private void addRows(ByteBuf input, int rowCount, int formatVersion, long nowMs) {
        int rowWords = ProducerRows.getRowWords(formatVersion);
        for (int i = 0; i < rowCount; i++) {
            int row = rows.addRow();
            for (int wordIndex = 0; wordIndex < rowWords; wordIndex++) {
                long word = input.readLong();
                rows.setWord(row, wordIndex, wordIndex == APPEND_TIME ? nowMs - word : word);
            }
            long producerId = rows.getWord(row, PRODUCER_ID);
            if (rows.getBatchCount(row) > RING_SIZE
                    || rows.getNewestSlot(row) >= RING_SIZE
                    || producerId < 0
                    || rowsByProducerId.put(producerId, row) != MISSING) {
                throw new MalformedDataException("Producer " + producerId + " with state "
                        + rows.getWord(row, RowArray.STATE) + " is invalid or repeated");
            }
        }
    }

    private void addToRing(BatchSequence batch, int checksum, long nowMs) {
        int row = findRow(batch.producerId());
        if (row == MISSING) {
            row = rows.addRow();
            rows.setWord(row, PRODUCER_ID, batch.producerId());
            rowsByProducerId.put(batch.producerId(), row);
        }
        if (rows.getBatchCount(row) > 0 && batch.baseOffset() <= rows.getBaseOffset(row, rows.getNewestSlot(row))) {
            return;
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
    }

    private RowArray copyCommittedRows() {
        RowArray committedRows = rows.createCopy();
        undoLog.revertBatches(Long.MIN_VALUE, committedRows, this::findRow);
        return committedRows;
    }

    private int findRow(long producerId) {
        return (int) rowsByProducerId.get(producerId);
    }

    private static int findSlot(RowArray rows, int row, int baseSequence, int recordCount) {
        for (int age = 0; age < rows.getBatchCount(row); age++) {
            int slot = rows.locateSlot(row, age);
            if (rows.getBaseSequence(row, slot) == baseSequence && rows.getRecordCount(row, slot) == recordCount) {
                return slot;
            }
        }
        return MISSING;
    }

    private void removeRow(int row) {
        rowsByProducerId.remove(rows.getWord(row, PRODUCER_ID));
        rows.removeRow(row);
        if (row < rows.getRowCount()) {
            rowsByProducerId.put(rows.getWord(row, PRODUCER_ID), row);
        }
    }

    /**
     * Excludes the header, unlike the batch's own checksum: LogAppendTime rewrites it, and some clients take new
     * timestamps for a retry.
     */
    private static int computeRecordsChecksum(ByteBuf buffer, int index) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(
                index + RecordBatches.HEADER_SIZE, RecordBatches.getSize(buffer, index) - RecordBatches.HEADER_SIZE));
        int value = (int) checksum.getValue();
        return value == NO_CHECKSUM ? ~NO_CHECKSUM : value;
    }
}
