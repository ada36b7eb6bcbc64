package io.runflat.storage;

import io.netty.buffer.ByteBuf;

/**
 * What compaction has removed from a range. It is stored with the range and travels with each copy.
 *
 * <p>Invariant of a log: each range is clean up to the purge offset of every later range. Otherwise it could hold a
 * value whose tombstone is gone.
 *
 * @param cleanOffset if the last record of a key is below this offset, the range has no other record of that key
 * @param purgeOffset the range may lack the tombstones below this offset
 * @param tombstoneTimeMs when compaction last applied a tombstone that the range still holds, or {@link #NO_TOMBSTONES}
 */
public record CompactionState(long cleanOffset, long purgeOffset, long tombstoneTimeMs) {
    public static final int SIZE = 3 * Long.BYTES;
    public static final long NO_TOMBSTONES = -1;
    public static final CompactionState NOT_COMPACTED = new CompactionState(0, 0, NO_TOMBSTONES);

    public static CompactionState readFrom(ByteBuf input) {
        CompactionState state = new CompactionState(input.readLong(), input.readLong(), input.readLong());
        return state.equals(NOT_COMPACTED) ? NOT_COMPACTED : state;
    }

    public void writeTo(ByteBuf output) {
        output.writeLong(cleanOffset).writeLong(purgeOffset).writeLong(tombstoneTimeMs);
    }

    public boolean isCompacted() {
        return cleanOffset > 0;
    }

    public boolean hasTombstones() {
        return tombstoneTimeMs != NO_TOMBSTONES;
    }

    /** Returns the clean offset of the part that starts at {@code startOffset}, which no lower offset can supersede. */
    public long getCleanOffset(long startOffset) {
        return Math.max(cleanOffset, startOffset);
    }

    public CompactionState limitCleanOffset(long maxOffset) {
        return cleanOffset <= maxOffset ? this : new CompactionState(maxOffset, purgeOffset, tombstoneTimeMs);
    }

    /** Returns the purge offset of the part between the offsets, or 0 if it lacks no tombstone. */
    public long getPurgeOffset(long startOffset, long endOffset) {
        return purgeOffset > startOffset ? Math.min(purgeOffset, endOffset) : 0;
    }
}
