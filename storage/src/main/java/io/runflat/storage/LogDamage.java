package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The known damage of one log, which survives restarts. Owned by the shard's event loop.
 *
 * <p>A <i>corrupt</i> range has invalid bytes in a segment and can be rewritten. A <i>lost</i> range is one that no
 * replica could supply. It is either corrupt too, or the log has only a placeholder batch for it.
 */
public interface LogDamage {
    /** Returns the first corrupt range that ends above {@code offset}. */
    @Nullable
    OffsetRange findCorruptRange(long offset);

    /** Returns the first lost range that ends above {@code offset}. */
    @Nullable
    OffsetRange findLostRange(long offset);

    /** Declares the corrupt part of {@code range} lost. That changes no segment, and a later repair revokes it. */
    void markLost(OffsetRange range);

    /**
     * Appends to {@code output} a placeholder from {@code offset}, for which a read returned {@link ReadStatus#LOST}, to
     * at most {@code endOffset}. Both are within one leader epoch. Returns the placeholder's end offset.
     */
    long writePlaceholder(long offset, long endOffset, ByteBuf output);

    /**
     * Rewrites corrupt data of one segment with consecutive batches from a peer, which are copied before the call returns.
     * They start in a corrupt range, at its start, the end of a lost part, or at most the log's start offset. When
     * {@code onFinished} runs, the ranges show the result, and whether the data after the batches is corrupt too. It may
     * never run if the directory fails.
     */
    void repairRange(ByteBuf batches, Runnable onFinished);
}
