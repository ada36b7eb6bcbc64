package io.runflat.storage.history;

import java.util.function.LongToIntFunction;

/** For each uncommitted batch of a {@link ProducerTable}, in offset order, the state and the slot that it overwrote. */
final class UndoLog {
    private static final int BATCH_OFFSET = 0;
    private static final int PRODUCER_ID = 1;
    private static final int STATE = 2;
    private static final int SLOT_OFFSET = 3;
    private static final int SLOT_SEQUENCES = 4;
    private static final int SLOT_CHECKSUM = 5;
    private static final int SLOT_TIME = 6;
    private static final int RECORD_WORDS = 7;
    private static final int MAX_IDLE_WORDS = 256 * RECORD_WORDS;
    private static final long[] NO_WORDS = {};

    private long[] words = NO_WORDS;
    private int start;
    private int end;

    /** Called before the batch at {@code batchOffset} is written to {@code slot}. */
    void addRecord(long batchOffset, RowArray rows, int row, int slot) {
        if (end == words.length) {
            int usedWords = end - start;
            long[] target = usedWords < end / 2 ? words : new long[2 * (end + RECORD_WORDS)];
            System.arraycopy(words, start, target, 0, usedWords);
            words = target;
            start = 0;
            end = usedWords;
        }
        words[end + BATCH_OFFSET] = batchOffset;
        words[end + PRODUCER_ID] = rows.getWord(row, RowArray.PRODUCER_ID);
        words[end + STATE] = rows.getWord(row, RowArray.STATE);
        words[end + SLOT_OFFSET] = rows.getBaseOffset(row, slot);
        words[end + SLOT_SEQUENCES] = ((long) rows.getBaseSequence(row, slot) << Integer.SIZE)
                | Integer.toUnsignedLong(rows.getRecordCount(row, slot));
        words[end + SLOT_CHECKSUM] = rows.getChecksum(row, slot);
        words[end + SLOT_TIME] = rows.getLogAppendTimeMs(row, slot);
        end += RECORD_WORDS;
    }

    /** Returns {@link Long#MAX_VALUE} if all batches are committed. */
    long getFirstOffset() {
        return start < end ? words[start + BATCH_OFFSET] : Long.MAX_VALUE;
    }

    void removeRecordsBelow(long offset) {
        while (start < end && words[start + BATCH_OFFSET] < offset) {
            start += RECORD_WORDS;
        }
        if (start == end) {
            start = 0;
            end = 0;
            if (words.length > MAX_IDLE_WORDS) {
                words = NO_WORDS;
            }
        }
    }

    /** Reverts the batches at or above {@code offset} in {@code rows}, and removes their records. */
    void truncateTo(long offset, RowArray rows, LongToIntFunction findRow) {
        end = revertBatches(offset, rows, findRow);
    }

    /** Reverts the batches at or above {@code offset} in {@code rows}. Returns the index of their first record. */
    int revertBatches(long offset, RowArray rows, LongToIntFunction findRow) {
        int index = end;
        while (index > start && words[index - RECORD_WORDS + BATCH_OFFSET] >= offset) {
            index -= RECORD_WORDS;
            int row = findRow.applyAsInt(words[index + PRODUCER_ID]);
            long sequences = words[index + SLOT_SEQUENCES];
            rows.setBatch(
                    row,
                    rows.getNewestSlot(row),
                    words[index + SLOT_OFFSET],
                    (int) (sequences >> Integer.SIZE),
                    (int) sequences,
                    (int) words[index + SLOT_CHECKSUM]);
            rows.setLogAppendTimeMs(row, rows.getNewestSlot(row), words[index + SLOT_TIME]);
            rows.setWord(row, RowArray.STATE, words[index + STATE]);
        }
        return index;
    }
}
