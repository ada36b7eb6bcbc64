package io.runflat.storage.history;

import static io.runflat.storage.history.RowArray.APPEND_TIME;
import static io.runflat.storage.history.RowArray.PRODUCER_ID;

import io.runflat.storage.RememberedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Copies of producers' rows from before their first batch of a leader epoch. Those batches may still be in flight to
 * the former leader while later ones displace them, and compaction or a deletion may remove them from the log before
 * their retry. The append time of a copy is the time at which it was made.
 */
final class InheritedRows {
    /** The copies per row for which a directory at its limit of rows has memory. */
    static final double MIN_ROW_FACTOR = 0.25;

    /** A table may have so many copies beyond its share. */
    private static final int MIN_ROW_COUNT = 4;

    /** At most so many copies are kept beyond one per producer. */
    private static final int EXTRA_ROW_COUNT = 1_024;

    private final RowArray rows;
    private int nextReplacedRow;

    InheritedRows(RowArray rows) {
        this.rows = rows;
    }

    RowArray getRows() {
        return rows;
    }

    /** At the limit, it replaces the earlier copies in turn. A retry without a copy succeeds without an offset. */
    void addCopy(RowArray source, int sourceRow, double rowFactor, long nowMs) {
        boolean isFull = rows.getRowCount() >= computeMaxRowCount(source, rowFactor);
        rows.setWord(rows.copyRow(source, sourceRow), APPEND_TIME, nowMs);
        if (isFull) {
            nextReplacedRow %= rows.getRowCount() - 1;
            rows.removeRow(nextReplacedRow++);
        }
    }

    void limitRows(RowArray source, double rowFactor) {
        for (long limit = computeMaxRowCount(source, rowFactor); rows.getRowCount() > limit; ) {
            rows.removeRow(rows.getRowCount() - 1);
        }
    }

    private static long computeMaxRowCount(RowArray source, double rowFactor) {
        return Math.min(
                source.getRowCount() + EXTRA_ROW_COUNT, MIN_ROW_COUNT + (long) (rowFactor * source.getRowCount()));
    }

    @Nullable
    RememberedBatch findBatch(BatchSequence batch, int checksum) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            RememberedBatch found =
                    rows.getWord(row, PRODUCER_ID) == batch.producerId() ? rows.findBatch(row, batch, checksum) : null;
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    boolean containsSequences(BatchSequence batch) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (rows.getWord(row, PRODUCER_ID) == batch.producerId()
                    && rows.getEpoch(row) == batch.producerEpoch()
                    && rows.findSlot(row, batch.baseSequence(), batch.recordCount()) != RowArray.NO_SLOT) {
                return true;
            }
        }
        return false;
    }

    void removeBatchesFrom(long offset) {
        for (int row = 0; offset != Long.MAX_VALUE && row < rows.getRowCount(); row++) {
            rows.removeBatchesFrom(row, offset);
        }
    }

    void expireRows(long cutoffMs) {
        for (int row = rows.getRowCount() - 1; row >= 0; row--) {
            if (rows.getWord(row, APPEND_TIME) < cutoffMs) {
                rows.removeRow(row);
            }
        }
    }
}
