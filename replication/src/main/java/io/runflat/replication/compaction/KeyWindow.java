package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;

/** Finds the last records of as many keys as fit into one map. Confined to the compaction thread. */
final class KeyWindow {
    /**
     * {@code endOffset} is the end of the last visited batch. If {@code isFull}, the map rejected a key of that batch.
     */
    record ScanResult(long endOffset, boolean isFull) {}

    private final RecordFilter filter;
    private final KeyMap keys;
    private final long purgeOffset;

    KeyWindow(RecordFilter filter, KeyMap keys, long purgeOffset) {
        this.filter = filter;
        this.keys = keys;
        this.purgeOffset = purgeOffset;
    }

    ScanResult addKeys(ByteBuf batches) {
        return visitRecords(
                batches,
                (offset, bytes, keyIndex, keyLength, _) -> keyLength == RecordFilter.NO_KEY
                        || keys.putOffset(bytes, keyIndex, keyLength, offset) != KeyMap.FULL);
    }

    /** Adds no key. The calls must be in offset order. */
    ScanResult updateOffsets(ByteBuf batches) {
        return visitRecords(batches, (offset, bytes, keyIndex, keyLength, _) -> {
            if (keyLength != RecordFilter.NO_KEY && keys.findOffset(bytes, keyIndex, keyLength) != KeyMap.NOT_FOUND) {
                keys.putOffset(bytes, keyIndex, keyLength, offset);
            }
            return true;
        });
    }

    /**
     * Returns the size that compaction would leave of {@code batches}, without gap batches and the keys that were not
     * added.
     */
    int measureBytes(ByteBuf batches, ByteBuf output) {
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            filter.filterBatch(batches, index, this::retainsRecord, output);
        }
        return output.readableBytes();
    }

    private boolean retainsRecord(long offset, byte[] bytes, int keyIndex, int keyLength, boolean isTombstone) {
        return keyLength == RecordFilter.NO_KEY
                || (keyLength != TransactionFilter.CONTROL_KEY
                        && keys.findOffset(bytes, keyIndex, keyLength) == offset
                        && !(isTombstone && offset < purgeOffset));
    }

    private ScanResult visitRecords(ByteBuf batches, RecordFilter.RecordPredicate predicate) {
        long endOffset = 0;
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            endOffset = RecordBatches.getEndOffset(batches, index);
            if (!filter.visitRecords(batches, index, predicate)) {
                return new ScanResult(endOffset, true);
            }
        }
        return new ScanResult(endOffset, false);
    }
}
