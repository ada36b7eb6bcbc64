package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import java.util.BitSet;

/**
 * The record processing of one pass: it maps the keys, and then filters the batches. Confined to the compaction thread.
 */
final class BatchCompactor {
    /**
     * Batches that span the same offsets as their input.
     *
     * @param liveBytes the size of {@code batches} without gap batches
     * @param hasTombstones whether any tombstone remains
     * @param hasNewTombstones whether one of them was not applied before this pass
     */
    record Output(ByteBuf batches, int liveBytes, boolean hasTombstones, boolean hasNewTombstones) {}

    private static final int PREFETCH_COUNT = 64;

    private final RecordFilter filter;
    private final KeyMap keys;
    private final long mapStartOffset;
    private final long purgeOffset;

    /** Which of the first {@link #maxFlagCount} mapped offsets are superseded. It saves their second lookup. */
    private final BitSet supersededFlags = new BitSet();

    private final int maxFlagCount;

    /** The records of the current batch that wait to be mapped. */
    private final long[] pendingOffsets = new long[PREFETCH_COUNT];

    private final int[] pendingIndexes = new int[PREFETCH_COUNT];
    private final int[] pendingLengths = new int[PREFETCH_COUNT];
    private final byte[] pendingBytes = new byte[PREFETCH_COUNT * RecordFilter.MAX_KEY_BYTES];
    private int pendingCount;

    private long mapEndOffset;
    private boolean hasTombstones;
    private boolean hasNewTombstones;

    /** The log is clean up to {@code mapStartOffset}, and the tombstones below {@code purgeOffset} are removed. */
    BatchCompactor(RecordFilter filter, KeyMap keys, int maxFlagCount, long mapStartOffset, long purgeOffset) {
        this.maxFlagCount = maxFlagCount;
        this.filter = filter;
        this.keys = keys;
        this.mapStartOffset = mapStartOffset;
        this.mapEndOffset = mapStartOffset;
        this.purgeOffset = purgeOffset;
    }

    /** Returns the end of the mapped offsets, which is before the end of {@code batches} once the map is full. */
    long mapKeys(ByteBuf batches) {
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            if (!filter.visitRecords(batches, index, this::mapRecord) || !mapPendingRecords()) {
                CodeProbes.recordHit("compaction.key_map_full");
                break;
            }
            mapEndOffset = RecordBatches.getEndOffset(batches, index);
        }
        return mapEndOffset;
    }

    /** Writes to {@code output}. Replaces each run of emptied batches of one leader epoch with a gap batch. */
    Output filterBatches(ByteBuf batches, ByteBuf output) {
        hasTombstones = false;
        hasNewTombstones = false;
        output.ensureWritable(batches.writerIndex());
        int gapIndex = -1;
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            if (filter.filterBatch(batches, index, this::retainsRecord, output)) {
                gapIndex = -1;
                continue;
            }
            int leaderEpoch = RecordBatches.getLeaderEpoch(batches, index);
            long baseOffset = RecordBatches.getBaseOffset(batches, index);
            long endOffset = RecordBatches.getEndOffset(batches, index);
            if (gapIndex >= 0
                    && RecordBatches.getLeaderEpoch(output, gapIndex) == leaderEpoch
                    && endOffset - RecordBatches.getBaseOffset(output, gapIndex) <= Integer.MAX_VALUE) {
                baseOffset = RecordBatches.getBaseOffset(output, gapIndex);
                output.writerIndex(gapIndex);
            }
            gapIndex = output.writerIndex();
            RecordBatches.writeEmptyBatch(output, leaderEpoch, baseOffset, (int) (endOffset - baseOffset));
        }
        return new Output(output, RecordBatches.measureBytesWithoutGaps(output), hasTombstones, hasNewTombstones);
    }

    private boolean mapRecord(long offset, byte[] bytes, int keyIndex, int keyLength, boolean isTombstone) {
        if (offset >= mapStartOffset && keyLength != RecordFilter.NO_KEY) {

            pendingOffsets[pendingCount] = offset;
            pendingIndexes[pendingCount] = pendingCount * RecordFilter.MAX_KEY_BYTES;
            System.arraycopy(bytes, keyIndex, pendingBytes, pendingIndexes[pendingCount], keyLength);
            pendingLengths[pendingCount++] = keyLength;
        }
        return pendingCount < PREFETCH_COUNT || mapPendingRecords();
    }

    /** Returns false if the map is full. */
    private boolean mapPendingRecords() {
        int count = pendingCount;
        pendingCount = 0;
        keys.prefetchKeys(pendingBytes, pendingIndexes, pendingLengths, count);
        for (int i = 0; i < count; i++) {
            long previousOffset = keys.putOffset(pendingBytes, pendingIndexes[i], pendingLengths[i], pendingOffsets[i]);
            if (previousOffset == KeyMap.FULL) {
                mapEndOffset = pendingOffsets[i];
                return false;
            }
            if (hasFlag(previousOffset)) {
                supersededFlags.set((int) (previousOffset - mapStartOffset));
            }
        }
        return true;
    }

    private boolean hasFlag(long offset) {
        return offset >= mapStartOffset && offset - mapStartOffset < maxFlagCount;
    }

    /** A record without a key is from before the topic was compacted. Nothing supersedes it. */
    private boolean retainsRecord(long offset, byte[] bytes, int keyIndex, int keyLength, boolean isTombstone) {
        if (keyLength == RecordFilter.NO_KEY) {
            return true;
        }
        if (keyLength == TransactionFilter.CONTROL_KEY) {
            // Above the clean offset, a rollback finds the transactions that it reopens by their control batches.
            if (!isTombstone) {
                return offset >= mapEndOffset;
            }
        } else if (hasFlag(offset)
                ? supersededFlags.get((int) (offset - mapStartOffset))
                : keys.findOffset(bytes, keyIndex, keyLength) > offset) {
            return false;
        }
        if (isTombstone && offset < purgeOffset) {
            CodeProbes.recordHit("compaction.tombstone_purged");
            return false;
        }
        if (isTombstone) {
            hasTombstones = true;
            hasNewTombstones |= offset >= mapStartOffset;
        }
        return true;
    }
}
