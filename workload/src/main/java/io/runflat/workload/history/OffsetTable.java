package io.runflat.workload.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Which record is at each offset of one partition, in four bytes per record. The first observation of an offset, an
 * acknowledgment or a read, sets its entry and all later ones are compared with it.
 *
 * <p>An entry holds an acknowledged flag (1 bit), the producer index plus one (7 bits) and the low 24 bits of the
 * sequence; 0 means not observed. Thread-safe; a lock is taken only to add a chunk.
 */
final class OffsetTable {
    static final long MAX_OFFSET = (1L << 32) - 1;
    static final int MAX_PRODUCER_COUNT = 127;
    static final int UNOBSERVED = 0;

    private static final int ACKNOWLEDGED_FLAG = 1 << 31;
    private static final int SEQUENCE_BITS = 24;
    private static final int SEQUENCE_MASK = (1 << SEQUENCE_BITS) - 1;
    private static final int CHUNK_SIZE = 1024;

    /** Slots are written once, under the lock. A chunk's own field is final, so an unlocked read is safe. */
    private volatile @Nullable AtomicIntegerArray[] chunks = new AtomicIntegerArray[1];

    static int createEntry(int producer, long sequence, boolean isAcknowledged) {
        return (isAcknowledged ? ACKNOWLEDGED_FLAG : 0)
                | ((producer + 1) << SEQUENCE_BITS)
                | ((int) sequence & SEQUENCE_MASK);
    }

    static boolean isAcknowledged(int entry) {
        return (entry & ACKNOWLEDGED_FLAG) != 0;
    }

    static boolean isSameRecord(int entry, int otherEntry) {
        return ((entry ^ otherEntry) & ~ACKNOWLEDGED_FLAG) == 0;
    }

    static int getProducer(int entry) {
        return ((entry & ~ACKNOWLEDGED_FLAG) >>> SEQUENCE_BITS) - 1;
    }

    /** Returns the non-negative sequence with the entry's low bits that is nearest to {@code nearbySequence}. */
    static long getSequence(int entry, long nearbySequence) {
        int unusedBits = Integer.SIZE - SEQUENCE_BITS;
        long sequence = nearbySequence + (((entry - (int) nearbySequence) << unusedBits) >> unusedBits);
        return sequence < 0 ? entry & SEQUENCE_MASK : sequence;
    }

    static String describeEntry(int entry) {
        return (isAcknowledged(entry) ? "acknowledged " : "") + "record " + (entry & SEQUENCE_MASK) + " of producer "
                + getProducer(entry);
    }

    /** Returns the earlier entry. An entry for a different record is never replaced. */
    int addObservation(long offset, int entry) {
        AtomicIntegerArray chunk = findChunk(offset);
        if (chunk == null) {
            chunk = addChunk(offset);
        }
        int index = (int) (offset % CHUNK_SIZE);
        int earlier = chunk.get(index);
        if (earlier == UNOBSERVED) {
            earlier = chunk.compareAndExchange(index, UNOBSERVED, entry);
        }
        if (isAcknowledged(entry) && isSameRecord(earlier, entry)) {
            chunk.set(index, entry);
        }
        return earlier;
    }

    int getEntry(long offset) {
        AtomicIntegerArray chunk = findChunk(offset);
        return chunk == null ? UNOBSERVED : chunk.get((int) (offset % CHUNK_SIZE));
    }

    /** Returns the offset after the highest observed one. */
    long getEndOffset() {
        long endOffset = (long) chunks.length * CHUNK_SIZE;
        while (endOffset > 0 && getEntry(endOffset - 1) == UNOBSERVED) {
            endOffset--;
        }
        return endOffset;
    }

    void writeEntries(DataOutput output) throws IOException {
        long endOffset = getEndOffset();
        output.writeLong(endOffset);
        for (long offset = 0; offset < endOffset; offset++) {
            output.writeInt(getEntry(offset));
        }
    }

    void readEntries(DataInput input) throws IOException {
        long endOffset = input.readLong();
        for (long offset = 0; offset < endOffset; offset++) {
            addObservation(offset, input.readInt());
        }
    }

    private @Nullable AtomicIntegerArray findChunk(long offset) {
        @Nullable AtomicIntegerArray[] current = chunks;
        long chunkIndex = offset / CHUNK_SIZE;
        return chunkIndex < current.length ? current[(int) chunkIndex] : null;
    }

    private synchronized AtomicIntegerArray addChunk(long offset) {
        int chunkIndex = (int) (offset / CHUNK_SIZE);
        @Nullable AtomicIntegerArray[] current = chunks;
        if (chunkIndex >= current.length) {
            current = Arrays.copyOf(current, chunkIndex + 1 + chunkIndex / 4);
        }
        AtomicIntegerArray chunk = current[chunkIndex];
        if (chunk == null) {
            chunk = new AtomicIntegerArray(CHUNK_SIZE);
            current[chunkIndex] = chunk;
        }
        chunks = current;
        return chunk;
    }
}
