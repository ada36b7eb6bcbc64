package io.runflat.kafka.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.util.concurrent.atomic.AtomicLong;

/** The copies of one connection's batches that wait for an append. They count as request memory. Thread-safe. */
public final class HeldBatchMemory {
    private final ByteBufAllocator allocator;
    private final ClientMemory memory;
    private final AtomicLong heldBytes = new AtomicLong();

    public HeldBatchMemory(ByteBufAllocator allocator, ClientMemory memory) {
        this.allocator = allocator;
        this.memory = memory;
    }

    /** A slice of the frame would pin the whole read buffer, which may be far larger than the batch. */
    public ByteBuf copyBatch(ByteBuf source, int index, int length) {
        addBytes(length);
        return allocator.directBuffer(length, length).writeBytes(source, index, length);
    }

    public void releaseCopy(ByteBuf copy) {
        addBytes(-copy.capacity());
        copy.release();
    }

    boolean isEmpty() {
        return heldBytes.get() == 0;
    }

    private void addBytes(int byteCount) {
        heldBytes.addAndGet(byteCount);
        memory.getHeldBatchBytes().addAndGet(byteCount);
        memory.getBudget(Pool.REQUESTS).addBytes(byteCount);
    }
}
