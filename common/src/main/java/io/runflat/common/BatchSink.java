package io.runflat.common;

import io.netty.buffer.ByteBuf;

/** Receives the result of a read. */
@FunctionalInterface
public interface BatchSink {
    /**
     * The range holds whole, consecutive batches that end at {@code endOffset}. Its bytes never change, so a sink that
     * needs them after the call either copies them or retains {@code source}.
     */
    void acceptBatches(ByteBuf source, int index, int length, long endOffset);

    /** Returns who admits the reads that this sink causes. */
    default ReadRequester getRequester() {
        return ReadRequester.INTERNAL;
    }
}
