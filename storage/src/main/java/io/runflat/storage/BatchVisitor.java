package io.runflat.storage;

import io.netty.buffer.ByteBuf;

/** Receives the batches and the corrupt ranges of a log in offset order. */
public interface BatchVisitor {
    /** The verified batch at {@code index} is valid only during the call. Returns whether to continue. */
    boolean visitBatch(ByteBuf buffer, int index);

    /** {@code endOffset} is exclusive. */
    void visitCorruptRange(long startOffset, long endOffset);

    /** The replica has not copied these offsets from a peer yet. {@code endOffset} is exclusive. */
    void visitAbsentRange(long startOffset, long endOffset);

    /** Only the remote store has these offsets. {@code endOffset} is exclusive. */
    default void visitRemoteRange(long startOffset, long endOffset) {}
}
