package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;

/** The persistent part of one log's {@link io.runflat.storage.LogDamage damage} and scrub progress. */
final class LogIntegrity {
    /** Bounds the memory and the WAL entry. */
    static final int MAX_CORRUPT_RANGE_COUNT = 1_024;

    final OffsetRanges corruptRanges = new OffsetRanges();
    /** Never merged, since that would declare readable or absent offsets lost. */
    final OffsetRanges lostRanges = new OffsetRanges();
    /** Where an unfinished scrub of the log continues, or 0. */
    long scrubOffset;
    /** Orders the logs of a shard by the end of their last scrub. */
    long scrubSequence;

    boolean isDamaged() {
        return !corruptRanges.isEmpty() || !lostRanges.isEmpty();
    }

    boolean hasDamage(long startOffset, long endOffset) {
        return corruptRanges.overlapsRange(startOffset, endOffset) || lostRanges.overlapsRange(startOffset, endOffset);
    }

    /** A checkpoint omits this state. */
    boolean isInitial() {
        return !isDamaged() && scrubOffset == 0 && scrubSequence == 0;
    }

    /**
     * Returns the end of the corrupt or lost range that contains {@code offset}, or {@code offset} if there is none.
     */
    long findEndOfDamage(long offset) {
        return Math.max(corruptRanges.findEndOfRange(offset), lostRanges.findEndOfRange(offset));
    }

    /**
     * Returns whether the range is new. At the limit, the intact offsets between the nearest ranges count as corrupt
     * too.
     */
    boolean addCorruptRange(long startOffset, long endOffset) {
        boolean isNew = corruptRanges.addRange(startOffset, endOffset);
        corruptRanges.mergeNearestRanges(MAX_CORRUPT_RANGE_COUNT);
        return isNew;
    }

    /** Returns whether any of the offsets was damaged. */
    boolean removeDamage(long startOffset, long endOffset) {
        boolean wasCorrupt = corruptRanges.removeRange(startOffset, endOffset);
        return lostRanges.removeRange(startOffset, endOffset) || wasCorrupt;
    }

    ByteBuf encodeIntegrity(ByteBuf output) {
        output.writeLong(scrubOffset).writeLong(scrubSequence);
        corruptRanges.encodeRanges(output);
        lostRanges.encodeRanges(output);
        return output;
    }

    void decodeIntegrity(ByteBuf input) {
        scrubOffset = input.readLong();
        scrubSequence = input.readLong();
        corruptRanges.decodeRanges(input);
        lostRanges.decodeRanges(input);
    }
}
