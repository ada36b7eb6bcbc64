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
    /** So many copies are kept beyond one per producer. */
    private static final int EXTRA_ROW_COUNT = 1_024;

    private final RowArray rows;

    InheritedRows(RowArray rows) {
        this.rows = rows;
    }

    RowArray getRows() {
        return rows;
    }

    void addCopy(RowArray source, int sourceRow, long nowMs) {
        if (rows.getRowCount() < source.getRowCount() + EXTRA_ROW_COUNT) {
            rows.setWord(rows.copyRow(source, sourceRow), APPEND_TIME, nowMs);
        }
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
