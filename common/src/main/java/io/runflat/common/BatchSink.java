package io.runflat.common;

import io.netty.buffer.ByteBuf;

/** Receives the result of a read. */
@FunctionalInterface
public interface BatchSink {
    /** The range holds whole, consecutive batches. It is valid only during the call, so the sink copies it. */
    void acceptBatches(ByteBuf source, int index, int length);
}
