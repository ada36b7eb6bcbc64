package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import java.util.List;

/** A response body that encodes itself. */
public interface BodyWriter {
    /** Returns an upper bound of what {@link #writeBody} writes. */
    int computeMaxBytes();

    void writeBody(ByteBuf output);

    /**
     * Takes ownership of the {@code output} of {@link #writeBody}, and returns its parts together with the buffers that
     * belong between them.
     */
    default List<ByteBuf> listSegments(ByteBuf output) {
        return List.of(output);
    }
}
