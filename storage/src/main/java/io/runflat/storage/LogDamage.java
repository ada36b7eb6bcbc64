package io.runflat.storage;

import org.jspecify.annotations.Nullable;

/**
 * The known damage of one log, which survives restarts. Owned by the shard's event loop.
 *
 * <p>A <i>corrupt</i> range has invalid bytes in a segment and can be replaced. A <i>lost</i> range is one that no
 * replica could supply. It is either corrupt too, or the log has no data for it.
 */
public interface LogDamage {
    /** Returns the first corrupt range that ends above {@code offset}. */
    @Nullable
    OffsetRange findCorruptRange(long offset);

    /** Returns the first lost range that ends above {@code offset}. */
    @Nullable
    OffsetRange findLostRange(long offset);

    /**
     * Declares the corrupt or absent offsets at the start of {@code range} lost, and returns whether that is new. That
     * changes no segment, and a later replacement revokes it.
     */
    boolean markLost(OffsetRange range);

    /**
     * Describes the lost offsets from {@code offset}, for which a read returned {@link ReadStatus#LOST}, to at most
     * {@code endOffset}. Both are within one leader epoch.
     */
    LostRange describeLostRange(long offset, long endOffset);
}
