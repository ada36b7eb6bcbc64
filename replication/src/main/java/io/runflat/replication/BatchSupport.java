package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** What a batch needs from its connection if it is not appended at once. */
public interface BatchSupport {
    /** Copies to the heap, and decodes no records. */
    BatchSupport UNACCOUNTED = new BatchSupport() {};

    /** Returns a copy of a batch that must wait, at index 0, and accounts for it until {@link #releaseCopy}. */
    default ByteBuf copyBatch(ByteBuf source, int index, int length) {
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source, index, length));
    }

    default void releaseCopy(ByteBuf copy) {}

    /**
     * Returns whether two batches with different bytes have the same keys, values and headers, as when a client builds
     * its retry anew. Each buffer holds one whole batch at index 0.
     */
    default boolean haveSameRecords(ByteBuf batch, ByteBuf storedBatch) {
        return false;
    }
}
