package io.runflat.storage.history;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.storage.ProducerHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * The last five batches of each producer, in one array of 104-byte rows. Owned by the shard's event loop.
 *
 * <p>A row holds the producer ID, the state word, the time of the last append, and a ring of five (base offset, sequence
 * word) pairs. Each uncommitted batch has an undo record with the words that it overwrote.
 */
public final class ProducerTable implements ProducerHistory {
    private static final int RING_SIZE = 5;

    /** Half of the sequence space, so that a sequence ahead of the next one never counts as an old one. */
    private static final long MAX_RUN_LENGTH = 1 << 30;

    private static final int MISSING = -1;
    private static final long[] NO_WORDS = {};

    private static final int ROW_PRODUCER_ID = 0;
    private static final int ROW_STATE = 1;
    private static final int ROW_APPEND_TIME = 2;
    private static final int ROW_RING = 3;
    private static final int ROW_WORDS = ROW_RING + 2 * RING_SIZE;

    private static final int UNDO_BATCH_OFFSET = 0;
    private static final int UNDO_PRODUCER_ID = 1;
    private static final int UNDO_STATE = 2;
    private static final int UNDO_PAIR = 3;
    private static final int UNDO_WORDS = 5;
    private static final int MAX_IDLE_UNDO_WORDS = 256 * UNDO_WORDS;

    private final Long2LongHashMap rowsByProducerId = new Long2LongHashMap(MISSING);
    private long[] rows = NO_WORDS;
    private int rowsEnd;
    private long[] undoRecords = NO_WORDS;
    private int undoStart;
    private int undoEnd;

    @Override
    public long classifyBatch(long producerId, short producerEpoch, int baseSequence, int recordCount) {
        int row = findRow(producerId);
        long state = row == MISSING ? 0 : rows[row + ROW_STATE];
        if (getBatchCount(state) == 0) {
            return baseSequence == 0 ? NEXT_IN_SEQUENCE : UNKNOWN_PRODUCER;
        }
        if (producerEpoch < getEpoch(state)) {
            return STALE_PRODUCER_EPOCH;
        }
        if (producerEpoch > getEpoch(state)) {
            return baseSequence == 0 ? NEXT_IN_SEQUENCE : OUT_OF_ORDER_SEQUENCE;
        }
        long sequenceWord = packSequence(baseSequence, recordCount);
        for (int age = 0; age < getBatchCount(state); age++) {
            int pair = locatePair(row, state, age);
            if (rows[pair + 1] == sequenceWord) {
                return rows[pair];
            }
        }
        if (baseSequence == getNextSequence(row, state)) {
            return NEXT_IN_SEQUENCE;
        }
        return precedesRing(row, state, baseSequence, recordCount) ? OLD_DUPLICATE : OUT_OF_ORDER_SEQUENCE;
    }

    @Override
    public boolean containsProducer(long producerId) {
        return findRow(producerId) != MISSING;
    }

    public int getProducerCount() {
        return rowsEnd / ROW_WORDS;
    }

    /** Returns whether the sequences are within the contiguous run and before its last five batches. */
    private boolean precedesRing(int row, long state, int baseSequence, int recordCount) {
        int nextSequence = getNextSequence(row, state);
        int oldestSequence = (int) (rows[locatePair(row, state, getBatchCount(state) - 1) + 1] >> Integer.SIZE);
        int distance = (nextSequence - baseSequence) & Integer.MAX_VALUE;
        int ringLength = (nextSequence - oldestSequence) & Integer.MAX_VALUE;
        return baseSequence >= 0 && distance <= getRunLength(state) && distance - recordCount >= ringLength;
    }

    /** Ignores a batch that the table already covers, since a decoded table may be ahead of its log. */
    public void recordBatch(ByteBuf buffer, int index, long nowMs) {
        long producerId = RecordBatches.getProducerId(buffer, index);
        if (producerId >= 0) {
            addToRing(
                    RecordBatches.getBaseOffset(buffer, index),
                    producerId,
                    RecordBatches.getProducerEpoch(buffer, index),
                    RecordBatches.getBaseSequence(buffer, index),
                    RecordBatches.getRecordCount(buffer, index),
                    nowMs);
        }
    }

    /** Has the effect of {@link #recordBatch(ByteBuf, int, long)} for a batch whose bytes are lost. */
    public void recordLostBatch(BatchSequence batch, long nowMs) {
        addToRing(
                batch.baseOffset(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                batch.recordCount(),
                nowMs);
    }

    private void addToRing(
            long baseOffset, long producerId, short epoch, int baseSequence, int recordCount, long nowMs) {
        int row = findRow(producerId);
        if (row == MISSING) {
            row = addRow(producerId);
        }
        long state = rows[row + ROW_STATE];
        if (getBatchCount(state) > 0 && baseOffset <= rows[locatePair(row, state, 0)]) {
            return;
        }
        boolean continuesRing = epoch == getEpoch(state) && baseSequence == getNextSequence(row, state);
        int batchCount = continuesRing ? Math.min(getBatchCount(state) + 1, RING_SIZE) : 1;
        long runLength = Math.min((continuesRing ? getRunLength(state) : 0) + recordCount, MAX_RUN_LENGTH);
        long newState = packState(runLength, epoch, batchCount, (getNewestSlot(state) + 1) % RING_SIZE);
        int pair = locatePair(row, newState, 0);
        addUndoRecord(baseOffset, row, pair);
        rows[row + ROW_STATE] = newState;
        rows[row + ROW_APPEND_TIME] = nowMs;
        rows[pair] = baseOffset;
        rows[pair + 1] = packSequence(baseSequence, recordCount);
    }

    public void advanceCommittedOffset(long offset) {
        while (undoStart < undoEnd && undoRecords[undoStart + UNDO_BATCH_OFFSET] < offset) {
            undoStart += UNDO_WORDS;
        }
        if (undoStart == undoEnd) {
            undoStart = 0;
            undoEnd = 0;
            if (undoRecords.length > MAX_IDLE_UNDO_WORDS) {
                undoRecords = NO_WORDS;
            }
        }
    }

    public void truncateTo(long offset) {
        while (undoEnd > undoStart && undoRecords[undoEnd - UNDO_WORDS + UNDO_BATCH_OFFSET] >= offset) {
            undoEnd -= UNDO_WORDS;
            applyUndoRecord(undoEnd, rows);
        }
    }

    /** Removes the producers whose last append was before {@code cutoffMs} and is below {@code committedOffset}. */
    public void expireProducers(long cutoffMs, long committedOffset) {
        for (int row = rowsEnd - ROW_WORDS; row >= 0; row -= ROW_WORDS) {
            long state = rows[row + ROW_STATE];
            boolean expired =
                    rows[row + ROW_APPEND_TIME] < cutoffMs && rows[locatePair(row, state, 0)] < committedOffset;
            if (expired || getBatchCount(state) == 0) {
                removeRow(row);
            }
        }
        if (rowsEnd < rows.length / 4) {
            rows = Arrays.copyOf(rows, rowsEnd);
            rowsByProducerId.compact();
        }
    }

    /** Writes the rows as of the committed offset. Times become ages, which no clock jump can falsify. */
    public void encodeCommittedRows(ByteBuf output, long nowMs) {
        long[] committedRows = copyCommittedRows();
        for (int row = 0; row < rowsEnd; row += ROW_WORDS) {
            committedRows[row + ROW_APPEND_TIME] = nowMs - committedRows[row + ROW_APPEND_TIME];
        }
        int sizeBytes = rowsEnd * Long.BYTES;
        output.writeInt(rowsEnd / ROW_WORDS).ensureWritable(sizeBytes);
        output.nioBuffer(output.writerIndex(), sizeBytes).asLongBuffer().put(committedRows);
        output.writerIndex(output.writerIndex() + sizeBytes);
    }

    /** Returns the remembered committed batches that start in the range, in offset order. */
    public List<BatchSequence> listCommittedBatches(long startOffset, long endOffset) {
        long[] committedRows = copyCommittedRows();
        List<BatchSequence> batches = new ArrayList<>();
        for (int row = 0; row < rowsEnd; row += ROW_WORDS) {
            long state = committedRows[row + ROW_STATE];
            for (int age = 0; age < getBatchCount(state); age++) {
                int pair = locatePair(row, state, age);
                long baseOffset = committedRows[pair];
                long sequenceWord = committedRows[pair + 1];
                if (baseOffset >= startOffset && baseOffset < endOffset) {
                    batches.add(new BatchSequence(
                            baseOffset,
                            committedRows[row + ROW_PRODUCER_ID],
                            getEpoch(state),
                            (int) (sequenceWord >> Integer.SIZE),
                            (int) sequenceWord));
                }
            }
        }
        batches.sort(Comparator.comparingLong(BatchSequence::baseOffset));
        return batches;
    }

    private long[] copyCommittedRows() {
        long[] committedRows = Arrays.copyOf(rows, rowsEnd);
        for (int undo = undoEnd - UNDO_WORDS; undo >= undoStart; undo -= UNDO_WORDS) {
            applyUndoRecord(undo, committedRows);
        }
        return committedRows;
    }

    /** Replaces the whole table. */
    public void decodeRows(ByteBuf input, long nowMs) {
        int wordCount = ElementCounts.readCount(input, ROW_WORDS * Long.BYTES) * ROW_WORDS;
        ByteBuf words = input.readSlice(wordCount * Long.BYTES);
        rows = new long[wordCount];
        words.nioBuffer().asLongBuffer().get(rows);
        rowsEnd = wordCount;
        undoStart = 0;
        undoEnd = 0;
        rowsByProducerId.clear();
        for (int row = 0; row < rowsEnd; row += ROW_WORDS) {
            long producerId = rows[row + ROW_PRODUCER_ID];
            long state = rows[row + ROW_STATE];
            if (getBatchCount(state) > RING_SIZE
                    || getNewestSlot(state) >= RING_SIZE
                    || producerId < 0
                    || rowsByProducerId.put(producerId, row) != MISSING) {
                throw new MalformedDataException(
                        "Producer " + producerId + " with state " + state + " is invalid or repeated");
            }
            rows[row + ROW_APPEND_TIME] = nowMs - rows[row + ROW_APPEND_TIME];
        }
    }

    private int findRow(long producerId) {
        return (int) rowsByProducerId.get(producerId);
    }

    private int addRow(long producerId) {
        if (rowsEnd == rows.length) {
            rows = Arrays.copyOf(rows, rowsEnd + (rowsEnd / ROW_WORDS / 2 + 1) * ROW_WORDS);
        }
        int row = rowsEnd;
        rowsEnd += ROW_WORDS;
        rows[row + ROW_PRODUCER_ID] = producerId;
        rows[row + ROW_STATE] = 0;
        rowsByProducerId.put(producerId, row);
        return row;
    }

    private void removeRow(int row) {
        rowsByProducerId.remove(rows[row + ROW_PRODUCER_ID]);
        rowsEnd -= ROW_WORDS;
        if (row != rowsEnd) {
            System.arraycopy(rows, rowsEnd, rows, row, ROW_WORDS);
            rowsByProducerId.put(rows[row + ROW_PRODUCER_ID], row);
        }
    }

    private void addUndoRecord(long batchOffset, int row, int pair) {
        if (undoEnd == undoRecords.length) {
            int usedWords = undoEnd - undoStart;
            long[] target = usedWords < undoEnd / 2 ? undoRecords : new long[2 * (undoEnd + UNDO_WORDS)];
            System.arraycopy(undoRecords, undoStart, target, 0, usedWords);
            undoRecords = target;
            undoStart = 0;
            undoEnd = usedWords;
        }
        undoRecords[undoEnd + UNDO_BATCH_OFFSET] = batchOffset;
        undoRecords[undoEnd + UNDO_PRODUCER_ID] = rows[row + ROW_PRODUCER_ID];
        undoRecords[undoEnd + UNDO_STATE] = rows[row + ROW_STATE];
        undoRecords[undoEnd + UNDO_PAIR] = rows[pair];
        undoRecords[undoEnd + UNDO_PAIR + 1] = rows[pair + 1];
        undoEnd += UNDO_WORDS;
    }

    private void applyUndoRecord(int undo, long[] targetRows) {
        int row = findRow(undoRecords[undo + UNDO_PRODUCER_ID]);
        int pair = locatePair(row, targetRows[row + ROW_STATE], 0);
        targetRows[pair] = undoRecords[undo + UNDO_PAIR];
        targetRows[pair + 1] = undoRecords[undo + UNDO_PAIR + 1];
        targetRows[row + ROW_STATE] = undoRecords[undo + UNDO_STATE];
    }

    private int getNextSequence(int row, long state) {
        long sequenceWord = rows[locatePair(row, state, 0) + 1];
        return ((int) (sequenceWord >> Integer.SIZE) + (int) sequenceWord) & Integer.MAX_VALUE;
    }

    /** Returns the array index of the pair that is {@code age} batches older than the newest. */
    private static int locatePair(int row, long state, int age) {
        return row + ROW_RING + 2 * ((getNewestSlot(state) + RING_SIZE - age) % RING_SIZE);
    }

    private static long packSequence(int baseSequence, int recordCount) {
        return ((long) baseSequence << Integer.SIZE) | Integer.toUnsignedLong(recordCount);
    }

    private static long packState(long runLength, short epoch, int batchCount, int newestSlot) {
        return (runLength << 32) | (Short.toUnsignedLong(epoch) << 16) | ((long) batchCount << 8) | newestSlot;
    }

    /** Returns how many sequences before the next one were appended without a gap. */
    private static long getRunLength(long state) {
        return state >>> 32;
    }

    private static short getEpoch(long state) {
        return (short) (state >> 16);
    }

    private static int getBatchCount(long state) {
        return (int) (state >> 8) & 0xFF;
    }

    private static int getNewestSlot(long state) {
        return (int) state & 0xFF;
    }
}
