package io.runflat.storage.memory;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chunks in insertion order, linked through their own fields, so a chunk is in at most one list. A hash set of this
 * size would lengthen each garbage collection. Owned by the shard's event loop.
 */
final class ChunkList {
    private @Nullable TailChunk first;
    private @Nullable TailChunk last;

    @Nullable
    TailChunk findFirst() {
        return first;
    }

    void addLast(TailChunk chunk) {
        chunk.list = this;
        chunk.previous = last;
        if (last == null) {
            first = chunk;
        } else {
            last.next = chunk;
        }
        last = chunk;
    }

    /** Returns false if {@code chunk} is not in this list. */
    boolean removeChunk(TailChunk chunk) {
        if (!equals(chunk.list)) {
            return false;
        }
        if (chunk.previous == null) {
            first = chunk.next;
        } else {
            chunk.previous.next = chunk.next;
        }
        if (chunk.next == null) {
            last = chunk.previous;
        } else {
            chunk.next.previous = chunk.previous;
        }
        chunk.list = null;
        chunk.previous = null;
        chunk.next = null;
        return true;
    }

    void drainChunks(Consumer<TailChunk> consumer) {
        for (TailChunk chunk = first; chunk != null; chunk = first) {
            removeChunk(chunk);
            consumer.accept(chunk);
        }
    }
}
