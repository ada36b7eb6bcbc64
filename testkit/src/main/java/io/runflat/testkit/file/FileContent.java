package io.runflat.testkit.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The bytes of a file as immutable blocks, so that syncing and copying share them. Bytes beyond the size are zero. */
final class FileContent {
    static final byte[] ZERO_BLOCK = new byte[BLOCK_SIZE];

    private final List<byte[]> blocks = new ArrayList<>();
    private long size;

    static int countBlocks(long byteCount) {
        return Math.toIntExact(Math.ceilDiv(byteCount, BLOCK_SIZE));
    }

    long getSize() {
        return size;
    }

    byte[] getBlock(int index) {
        return index < blocks.size() ? blocks.get(index) : ZERO_BLOCK;
    }

    /** Grows the file to {@code minSize}, which lies within or after the block. */
    void setBlock(int index, byte[] block, long minSize) {
        if (minSize > size) {
            resize(minSize);
        }
        blocks.set(index, block);
    }

    void resize(long newSize) {
        int blockCount = countBlocks(newSize);
        while (blocks.size() > blockCount) {
            blocks.removeLast();
        }
        while (blocks.size() < blockCount) {
            blocks.add(ZERO_BLOCK);
        }
        int tailLength = (int) (newSize % BLOCK_SIZE);
        if (newSize < size && tailLength != 0) {
            byte[] tail = blocks.getLast().clone();
            Arrays.fill(tail, tailLength, BLOCK_SIZE, (byte) 0);
            blocks.set(blockCount - 1, tail);
        }
        size = newSize;
    }

    void copyFrom(FileContent source) {
        blocks.clear();
        blocks.addAll(source.blocks);
        size = source.size;
    }

    int read(ByteBuffer destination, long position) {
        int byteCount = Math.clamp(size - position, 0, destination.remaining());
        for (long next = position; next < position + byteCount; ) {
            int offset = (int) (next % BLOCK_SIZE);
            int length = (int) Math.min(BLOCK_SIZE - offset, position + byteCount - next);
            destination.put(getBlock((int) (next / BLOCK_SIZE)), offset, length);
            next += length;
        }
        return byteCount;
    }

    void flipBits(long position, int mask) {
        if (position < size) {
            int index = (int) (position / BLOCK_SIZE);
            int offset = (int) (position % BLOCK_SIZE);
            byte[] block = getBlock(index).clone();
            block[offset] = (byte) (block[offset] ^ mask);
            blocks.set(index, block);
        }
    }
}
