package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.kafka.network.BufferedRecords;
import io.runflat.kafka.network.MemoryBudget;
import java.util.ArrayList;
import java.util.List;

/** The batches of one response, copied into chunks that grow geometrically up to a size that the allocator pools. */
final class RecordBuffer {
    private static final int MIN_CHUNK_BYTES = 16 * 1024;
    private static final int MAX_CHUNK_BYTES = 256 * 1024;

    private final ByteBufAllocator allocator;
    private final MemoryBudget memory;
    private final List<ByteBuf> chunks = new ArrayList<>();
    private int sizeBytes;
    private int capacityBytes;

    RecordBuffer(ByteBufAllocator allocator, MemoryBudget memory) {
        this.allocator = allocator;
        this.memory = memory;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    void copyBatches(ByteBuf source, int index, int length, BufferedRecords target) {
        int copiedBytes = 0;
        while (copiedBytes < length) {
            if (sizeBytes == capacityBytes) {
                addChunk(Math.clamp(Math.max(length - copiedBytes, sizeBytes), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
            }
            ByteBuf chunk = chunks.getLast();
            int rangeLength = Math.min(length - copiedBytes, capacityBytes - sizeBytes);
            target.addRange(chunk, chunk.writerIndex(), rangeLength);
            chunk.writeBytes(source, index + copiedBytes, rangeLength);
            copiedBytes += rangeLength;
            sizeBytes += rangeLength;
        }
    }

    void releaseChunks() {
        chunks.forEach(ByteBuf::release);
        memory.releaseBytes(capacityBytes);
    }

    private void addChunk(int chunkBytes) {
        chunks.add(allocator.directBuffer(chunkBytes, chunkBytes));
        capacityBytes += chunkBytes;
        memory.addBytes(chunkBytes);
    }
}
