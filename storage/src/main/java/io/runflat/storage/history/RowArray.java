package io.runflat.storage.history;

import io.runflat.storage.RememberedBatch;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The 128-byte rows of a {@link ProducerTable}, in copy-on-write pages, so that neither growth nor a snapshot copies
 * the whole table. A row has a ring of five slots, each of which describes one batch. With the first LogAppendTime, all
 * rows grow by a word per slot.
 */
final class RowArray {
    static final int RING_SIZE = 5;
    static final int PAGE_ROW_COUNT = 1024;

    static final int NO_SLOT = -1;
    static final long NO_TIMESTAMP = -1;

    /** The word indexes of a row. */
    static final int PRODUCER_ID = 0;

    static final int STATE = 1;
    static final int APPEND_TIME = 2;
    private static final int RING = 3;
    private static final int CHECKSUMS = RING + 2 * RING_SIZE;
    static final int ROW_WORDS = CHECKSUMS + (RING_SIZE + 1) / 2;

    /** Format version 1 has no checksums. */
    static final int VERSION_1_ROW_WORDS = CHECKSUMS;

    /** Half of the sequence space, so that a sequence ahead of the next one never counts as an old one. */
    static final long MAX_RUN_LENGTH = 1 << 30;

    private static final long[][] NO_PAGES = {};

    /** The pages that a copy also refers to. */
    private final BitSet sharedPages = new BitSet(0);

    private long[][] pages = NO_PAGES;
    private int rowCount;
    private int rowWords = ROW_WORDS;

    int getRowCount() {
        return rowCount;
    }

    /** Takes time in proportion to the page count. Later writes to either array do not affect the other. */
    RowArray createCopy() {
        RowArray copy = new RowArray();
        copy.pages = pages.clone();
        copy.rowCount = rowCount;
        copy.rowWords = rowWords;
        copy.sharedPages.set(0, pages.length);
        sharedPages.set(0, pages.length);
        return copy;
    }

    /** Returns the index of a new row of zeros. */
    int addRow() {
        int pageIndex = rowCount / PAGE_ROW_COUNT;
        int usedRowCount = rowCount % PAGE_ROW_COUNT;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + 1);
            pages[pageIndex] = new long[rowWords];
        } else if (pages[pageIndex].length == usedRowCount * rowWords) {
            int capacity = Math.min(PAGE_ROW_COUNT, usedRowCount + usedRowCount / 2 + 1);
            pages[pageIndex] = Arrays.copyOf(pages[pageIndex], capacity * rowWords);
        }
        Arrays.fill(getWritablePage(rowCount), locateRow(rowCount), locateRow(rowCount) + rowWords, 0);
        return rowCount++;
    }

    /** Adds a copy of a row of {@code source}, and returns its index. */
    int copyRow(RowArray source, int sourceRow) {
        int row = addRow();
        for (int wordIndex = 0; wordIndex < ROW_WORDS; wordIndex++) {
            setWord(row, wordIndex, source.getWord(sourceRow, wordIndex));
        }
        for (int slot = 0; slot < RING_SIZE; slot++) {
            setLogAppendTimeMs(row, slot, source.getLogAppendTimeMs(sourceRow, slot));
        }
        return row;
    }

    /** Moves the last row to {@code row}. */
    void removeRow(int row) {
        rowCount--;
        System.arraycopy(
                pages[rowCount / PAGE_ROW_COUNT], locateRow(rowCount), getWritablePage(row), locateRow(row), rowWords);
        if (rowCount % PAGE_ROW_COUNT == 0) {
            pages = Arrays.copyOf(pages, rowCount / PAGE_ROW_COUNT);
        } else if (2 * locateRow(rowCount) < pages[pages.length - 1].length) {
            // The quota counts rows, so a table must not keep the capacity of its peak.
            int usedRowCount = rowCount % PAGE_ROW_COUNT;
            pages[pages.length - 1] =
                    Arrays.copyOf(pages[pages.length - 1], (usedRowCount + usedRowCount / 2) * rowWords);
        }
    }

    /** Extends the row's run and ring backwards, if the run continues that of the row of {@code source}. */
    void prependBatches(int row, RowArray source, int sourceRow) {
        int runStart = (getNextSequence(row) - (int) getRunLength(row)) & Integer.MAX_VALUE;
        int batchCount = getBatchCount(row);
        int oldestSlot = locateSlot(row, batchCount - 1);
        if (source.getBatchCount(sourceRow) == 0
                || source.getEpoch(sourceRow) != getEpoch(row)
                || source.getNextSequence(sourceRow) != runStart
                || source.getBaseOffset(sourceRow, source.getNewestSlot(sourceRow)) >= getBaseOffset(row, oldestSlot)) {
            return;
        }
        int addedCount = getBaseSequence(row, oldestSlot) == runStart
                ? Math.min(RING_SIZE - batchCount, source.getBatchCount(sourceRow))
                : 0;
        for (int age = 0; age < addedCount; age++) {
            int slot = locateSlot(row, batchCount + age);
            int sourceSlot = source.locateSlot(sourceRow, age);
            setBatch(
                    row,
                    slot,
                    source.getBaseOffset(sourceRow, sourceSlot),
                    source.getBaseSequence(sourceRow, sourceSlot),
                    source.getRecordCount(sourceRow, sourceSlot),
                    source.getChecksum(sourceRow, sourceSlot));
            setLogAppendTimeMs(row, slot, source.getLogAppendTimeMs(sourceRow, sourceSlot));
        }
        long runLength = getRunLength(row) + source.getRunLength(sourceRow);
        setState(row, runLength, getEpoch(row), batchCount + addedCount, getNewestSlot(row));
    }

    long getWord(int row, int wordIndex) {
        return pages[row / PAGE_ROW_COUNT][locateRow(row) + wordIndex];
    }

    void setWord(int row, int wordIndex, long value) {
        getWritablePage(row)[locateRow(row) + wordIndex] = value;
    }

    /** Returns how many sequences before the next one were appended without a gap. */
    long getRunLength(int row) {
        return getWord(row, STATE) >>> 32;
    }

    short getEpoch(int row) {
        return (short) (getWord(row, STATE) >> 16);
    }

    int getBatchCount(int row) {
        return (int) (getWord(row, STATE) >> 8) & 0xFF;
    }

    int getNewestSlot(int row) {
        return (int) getWord(row, STATE) & 0xFF;
    }

    /** Returns the slot of the batch that is {@code age} batches older than the newest. */
    int locateSlot(int row, int age) {
        return (getNewestSlot(row) + RING_SIZE - age) % RING_SIZE;
    }

    void setState(int row, long runLength, short epoch, int batchCount, int newestSlot) {
        long lowWord = (Short.toUnsignedLong(epoch) << 16) | ((long) batchCount << 8) | newestSlot;
        setWord(row, STATE, (Math.clamp(runLength, 0, MAX_RUN_LENGTH) << 32) | lowWord);
    }

    long getBaseOffset(int row, int slot) {
        return getWord(row, RING + 2 * slot);
    }

    int getBaseSequence(int row, int slot) {
        return (int) (getWord(row, RING + 2 * slot + 1) >> Integer.SIZE);
    }

    int getRecordCount(int row, int slot) {
        return (int) getWord(row, RING + 2 * slot + 1);
    }

    int getChecksum(int row, int slot) {
        return (int) (getWord(row, CHECKSUMS + slot / 2) >> (slot % 2 * Integer.SIZE));
    }

    int getNextSequence(int row) {
        int slot = getNewestSlot(row);
        return (getBaseSequence(row, slot) + getRecordCount(row, slot)) & Integer.MAX_VALUE;
    }

    BatchSequence getBatch(int row, int slot) {
        return new BatchSequence(
                getBaseOffset(row, slot),
                getWord(row, PRODUCER_ID),
                getEpoch(row),
                getBaseSequence(row, slot),
                getRecordCount(row, slot));
    }

    void setBatch(int row, int slot, long baseOffset, int baseSequence, int recordCount, int checksum) {
        long[] page = getWritablePage(row);
        int start = locateRow(row);
        page[start + RING + 2 * slot] = baseOffset;
        page[start + RING + 2 * slot + 1] = ((long) baseSequence << Integer.SIZE) | Integer.toUnsignedLong(recordCount);
        page[start + CHECKSUMS + slot / 2] ^=
                Integer.toUnsignedLong(getChecksum(row, slot) ^ checksum) << (slot % 2 * Integer.SIZE);
    }

    /** Removes the row's batches at or above {@code offset}. */
    void removeBatchesFrom(int row, long offset) {
        while (getBatchCount(row) > 0 && getBaseOffset(row, getNewestSlot(row)) >= offset) {
            long runLength = getRunLength(row) - getRecordCount(row, getNewestSlot(row));
            setState(row, runLength, getEpoch(row), getBatchCount(row) - 1, locateSlot(row, 1));
        }
    }

    /** Returns the slot of the batch with these sequences, or {@link #NO_SLOT}. */
    int findSlot(int row, int baseSequence, int recordCount) {
        for (int age = 0; age < getBatchCount(row); age++) {
            int slot = locateSlot(row, age);
            if (getBaseSequence(row, slot) == baseSequence && getRecordCount(row, slot) == recordCount) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /**
     * Returns null unless the row has a batch with the epoch and sequences of {@code batch}, and with {@code checksum}.
     */
    @Nullable
    RememberedBatch findBatch(int row, BatchSequence batch, int checksum) {
        int slot = findSlot(row, batch.baseSequence(), batch.recordCount());
        return slot != NO_SLOT && getEpoch(row) == batch.producerEpoch() && getChecksum(row, slot) == checksum
                ? new RememberedBatch(getBaseOffset(row, slot), getLogAppendTimeMs(row, slot))
                : null;
    }

    boolean hasLogAppendTimes() {
        return rowWords > ROW_WORDS;
    }

    /** A word holds the complement, so that zero stands for {@link #NO_TIMESTAMP}. */
    long getLogAppendTimeMs(int row, int slot) {
        return hasLogAppendTimes() ? ~getWord(row, ROW_WORDS + slot) : NO_TIMESTAMP;
    }

    void setLogAppendTimeMs(int row, int slot, long timestampMs) {
        if (!hasLogAppendTimes() && timestampMs != NO_TIMESTAMP) {
            widenRows();
        }
        if (hasLogAppendTimes()) {
            setWord(row, ROW_WORDS + slot, ~timestampMs);
        }
    }

    private void widenRows() {
        rowWords = ROW_WORDS + RING_SIZE;
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            int capacity = pages[pageIndex].length / ROW_WORDS;
            long[] page = new long[capacity * rowWords];
            for (int row = 0; row < capacity; row++) {
                System.arraycopy(pages[pageIndex], row * ROW_WORDS, page, row * rowWords, ROW_WORDS);
            }
            pages[pageIndex] = page;
        }
        sharedPages.clear();
    }

    private long[] getWritablePage(int row) {
        int pageIndex = row / PAGE_ROW_COUNT;
        if (sharedPages.get(pageIndex)) {
            sharedPages.clear(pageIndex);
            pages[pageIndex] = pages[pageIndex].clone();
        }
        return pages[pageIndex];
    }

    private int locateRow(int row) {
        return row % PAGE_ROW_COUNT * rowWords;
    }
}
