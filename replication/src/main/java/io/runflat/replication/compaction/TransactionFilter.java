package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AbortLookup;
import io.runflat.storage.PartitionLog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hides aborted batches and control batches from the key map, and removes the aborted ones. Confined to the compaction
 * thread after its creation.
 */
final class TransactionFilter implements RecordFilter {
    /**
     * The key length with which {@link #filterBatch} tests a control batch. One that aborts records is a tombstone: a
     * replica's index needs its entry for as long as any copy has those records.
     */
    static final int CONTROL_KEY = -2;

    private static final byte[] NO_BYTES = {};

    private final RecordFilter records;
    private final long lastOffset;
    private @Nullable AbortLookup aborts;

    TransactionFilter(RecordFilter records, PartitionLog log) {
        this.records = records;
        this.lastOffset = log.getCommittedOffset() - 1;
    }

    /** {@code lookup} covers the batches of the following calls. */
    void setAborts(AbortLookup lookup) {
        aborts = lookup;
    }

    @Override
    public boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate) {
        return RecordBatches.isControl(source, index)
                || isAborted(source, index)
                || records.visitRecords(source, index, predicate);
    }

    @Override
    public boolean filterBatch(ByteBuf source, int index, RecordPredicate predicate, ByteBuf output) {
        if (RecordBatches.isControl(source, index)) {
            long offset = RecordBatches.getBaseOffset(source, index);
            boolean abortsRecords = !ControlBatches.isCommit(source, index)
                    && ControlBatches.getFirstOffset(source, index) != ControlBatches.NO_OFFSET;
            // Some clients reach the end of a log only by reading its last batch.
            boolean isRetained =
                    predicate.testRecord(offset, NO_BYTES, 0, CONTROL_KEY, abortsRecords) || offset >= lastOffset;
            if (isRetained) {
                output.writeBytes(source, index, ControlBatches.SIZE);
            }
            return isRetained;
        }
        if (isAborted(source, index)) {
            CodeProbes.recordHit("compaction.aborted_batch_removed");
            return false;
        }
        return records.filterBatch(source, index, predicate, output);
    }

    private boolean isAborted(ByteBuf source, int index) {
        return Objects.requireNonNull(aborts).isAborted(source, index);
    }
}
