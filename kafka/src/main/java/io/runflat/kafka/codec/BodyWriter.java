package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;

/** A response body that encodes itself. */
public interface BodyWriter {
    /** Returns an upper bound of what {@link #writeBody} writes. */
    int computeMaxBytes();

    void writeBody(ByteBuf output);
}
