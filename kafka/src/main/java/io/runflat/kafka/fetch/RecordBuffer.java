package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * The batches of one response. A range that fills most of its buffer is retained. Others are copied into chunks that
 * grow geometrically up to a size that the allocator pools.
 */
final class RecordBuffer {
    private static final int MIN_CHUNK_BYTES = 16 * 1024;
    private static final int MAX_CHUNK_BYTES = 256 * 1024;

    private final ByteBufAllocator allocator;
    private final ClientMemoryBudget memory;
    private final List<ByteBuf> ownedBuffers = new ArrayList<>(1);
    private ByteBuf chunk = Unpooled.EMPTY_BUFFER;
    private int sizeBytes;
    private int copiedBytes;
    private int capacityBytes;

    RecordBuffer(ByteBufAllocator allocator, ClientMemoryBudget memory) {
        this.allocator = allocator;
        this.memory = memory;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    int getCopiedBytes() {
        return copiedBytes;
    }

    void addBatches(ByteBuf source, int index, int length, BufferedRecords target) {
        // An unsent response keeps the whole of source allocated, also after the log has evicted it.
        if (length >= MIN_CHUNK_BYTES && length >= source.capacity() / 2) {
            addOwnedBuffer(source.retain());
            target.addRange(source, index, length);
        } else {
            copyRange(source, index, length, target);
        }
        sizeBytes += length;
    }

    void releaseBuffers() {
        ownedBuffers.forEach(ByteBuf::release);
        memory.releaseBytes(capacityBytes);
    }

    private void copyRange(ByteBuf source, int index, int length, BufferedRecords target) {
        int remainingBytes = length;
        while (remainingBytes > 0) {
            if (!chunk.isWritable()) {
                int chunkBytes = Math.clamp(Math.max(remainingBytes, copiedBytes), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
                chunk = allocator.directBuffer(chunkBytes, chunkBytes);
                addOwnedBuffer(chunk);
            }
            int rangeLength = Math.min(remainingBytes, chunk.writableBytes());
            target.addRange(chunk, chunk.writerIndex(), rangeLength);
            chunk.writeBytes(source, index + length - remainingBytes, rangeLength);
            remainingBytes -= rangeLength;
            copiedBytes += rangeLength;
        }
    }

    private void addOwnedBuffer(ByteBuf buffer) {
        ownedBuffers.add(buffer);
        capacityBytes += buffer.capacity();
        memory.addBytes(buffer.capacity());
    }
}
