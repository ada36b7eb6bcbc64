package io.runflat.storage.memory;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Consecutive whole batches of one log in one buffer, with a sparse index. One thread owns a chunk. Bytes are never
 * overwritten, so I/O threads may read the ranges that the owner has passed to them.
 */
public final class Chunk {
    private static final int INDEX_INTERVAL_BYTES = 1024;

    private final ByteBuf buffer;
    private final ByteBuffer view;
    private final long baseOffset;
    /** Parallel arrays. The offsets are kept here because reading them from the batches would miss the CPU cache. */
    private int[] indexedPositions = new int[4];

    private long[] indexedOffsets = new long[4];
    private int indexedCount;
    private int lastBatchPosition;
    private long lastBatchOffset;
    private int sizeBytes;
    private long endOffset;
    private long maxTimestampMs = Long.MIN_VALUE;

    /** Takes ownership of {@code buffer}. */
    public Chunk(ByteBuf buffer, long baseOffset) {
        this.buffer = buffer;
        this.view = buffer.nioBuffer(0, buffer.capacity());
        this.baseOffset = baseOffset;
        this.endOffset = baseOffset;
    }

    public ByteBuf getBuffer() {
        return buffer;
    }

    /** Shared between threads: use only absolute operations. */
    public ByteBuffer getView() {
        return view;
    }

    public long getBaseOffset() {
        return baseOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public int getCapacityBytes() {
        return view.capacity();
    }

    /** An upper bound, since truncation does not lower it. */
    public long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    public boolean hasSpace(int length) {
        return length <= view.capacity() - sizeBytes;
    }

    public void appendBatch(ByteBuf source, int index, int length) {
        buffer.setBytes(sizeBytes, source, index, length);
        long batchOffset = RecordBatches.getBaseOffset(source, index);
        if (indexedCount == 0 || sizeBytes - indexedPositions[indexedCount - 1] >= INDEX_INTERVAL_BYTES) {
            if (indexedCount == indexedPositions.length) {
                indexedPositions = Arrays.copyOf(indexedPositions, 2 * indexedCount);
                indexedOffsets = Arrays.copyOf(indexedOffsets, 2 * indexedCount);
            }
            indexedPositions[indexedCount] = sizeBytes;
            indexedOffsets[indexedCount++] = batchOffset;
        }
        lastBatchPosition = sizeBytes;
        lastBatchOffset = batchOffset;
        sizeBytes += length;
        endOffset = RecordBatches.getEndOffset(source, index);
        maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(source, index));
    }

    /** Returns the position of the batch that contains {@code offset}, or the size if the chunk ends before it. */
    public int findPosition(long offset) {
        if (offset >= endOffset) {
            return sizeBytes;
        }
        if (offset >= lastBatchOffset) {
            return lastBatchPosition;
        }
        int result = Arrays.binarySearch(indexedOffsets, 0, indexedCount, offset);
        if (result >= 0) {
            return indexedPositions[result];
        }
        int position = indexedPositions[Math.max(0, -result - 2)];
        while (RecordBatches.getEndOffset(buffer, position) <= offset) {
            position += RecordBatches.getSize(buffer, position);
        }
        return position;
    }

    /**
     * Returns the end of the longest run of batches that starts at {@code position}, lies below {@code limitOffset} and
     * has at most {@code maxBytes}.
     */
    public int findRunEnd(int position, long limitOffset, int maxBytes, boolean allowOversizedBatch) {
        int limit = findPosition(limitOffset);
        if (limit - position <= Math.max(maxBytes, 0)) {
            return limit;
        }
        int end = findBoundary(position + Math.max(maxBytes, 0));
        return end == position && allowOversizedBatch ? position + RecordBatches.getSize(buffer, position) : end;
    }

    /** {@code position} is a batch boundary. */
    public long getOffsetAt(int position) {
        return position == sizeBytes ? endOffset : RecordBatches.getBaseOffset(buffer, position);
    }

    /** Keeps at least one batch. The caller appends nothing afterwards. */
    void truncateTo(long offset) {
        int newSizeBytes = findPosition(offset);
        lastBatchPosition = findBoundary(newSizeBytes - 1);
        lastBatchOffset = RecordBatches.getBaseOffset(buffer, lastBatchPosition);
        while (indexedPositions[indexedCount - 1] >= newSizeBytes) {
            indexedCount--;
        }
        sizeBytes = newSizeBytes;
        endOffset = offset;
    }

    public void releaseBuffer() {
        buffer.release();
    }

    /** Returns the start of the batch that contains the byte at {@code position}. */
    private int findBoundary(int position) {
        int result = Arrays.binarySearch(indexedPositions, 0, indexedCount, position);
        int boundary = indexedPositions[result >= 0 ? result : -result - 2];
        while (boundary + RecordBatches.getSize(buffer, boundary) <= position) {
            boundary += RecordBatches.getSize(buffer, boundary);
        }
        return boundary;
    }
}
