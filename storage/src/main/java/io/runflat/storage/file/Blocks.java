package io.runflat.storage.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import java.nio.ByteBuffer;

/** Alignment for direct I/O. */
public final class Blocks {
    private Blocks() {}

    public static long alignDown(long position) {
        return position & -BLOCK_SIZE;
    }

    public static long alignUp(long position) {
        return alignDown(position + BLOCK_SIZE - 1);
    }

    /** Returns a zero-filled buffer of at least {@code sizeBytes} whose address and capacity are aligned. */
    public static ByteBuffer allocateBuffer(int sizeBytes) {
        int capacity = (int) alignUp(sizeBytes);
        return ByteBuffer.allocateDirect(capacity + BLOCK_SIZE)
                .alignedSlice(BLOCK_SIZE)
                .slice(0, capacity);
    }
}
