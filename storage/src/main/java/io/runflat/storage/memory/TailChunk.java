package io.runflat.storage.memory;

import org.jspecify.annotations.Nullable;

/**
 * A chunk in a log's tail. It is pinned while part of it is not in a segment or an I/O operation refers to it. After
 * that it is cached, and it is never pinned again.
 */
public final class TailChunk {
    final Chunk chunk;
    final LogTail tail;

    /** The number of bytes that the tail received before this chunk, without dropped ones. */
    long logicalPosition;

    int pinCount = 1;
    boolean inTail = true;

    // Owned by ChunkList.
    @Nullable
    ChunkList list;

    @Nullable
    TailChunk previous;

    @Nullable
    TailChunk next;

    TailChunk(Chunk chunk, LogTail tail, long logicalPosition) {
        this.chunk = chunk;
        this.tail = tail;
        this.logicalPosition = logicalPosition;
    }

    public Chunk getChunk() {
        return chunk;
    }
}
