package io.runflat.storage;

import io.netty.buffer.ByteBuf;

/** An immutable copy of a {@link ProducerHistory}. */
public interface RememberedBatches {
    long NOT_FOUND = -1;

    /**
     * Returns the base offset of the batch with the same producer, sequences and records checksum, or {@link #NOT_FOUND}. Takes
     * time in proportion to the producer count.
     */
    long findBaseOffset(ByteBuf source, int index);
}
