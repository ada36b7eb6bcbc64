package io.runflat.storage.memory;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Whole batches in a pinned chunk, which any thread may read until the shard unpins the chunk. */
public record BatchRun(TailChunk owner, int index, int length, long endOffset) {
    public ByteBuf getBuffer() {
        return owner.chunk.getBuffer();
    }

    public ByteBuffer createView() {
        return owner.chunk.getView().slice(index, length);
    }
}
