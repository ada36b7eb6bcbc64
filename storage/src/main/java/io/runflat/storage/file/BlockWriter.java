package io.runflat.storage.file;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/** Turns a sequence of byte ranges into aligned writes of at most the size of a staging buffer. */
public final class BlockWriter {
    private final FileHandle file;
    private final ByteBuffer staging;
    private final IntConsumer onWrite;
    private long stagingPosition;

    /**
     * @param position an aligned file position
     * @param onWrite receives the size of each write
     */
    public BlockWriter(FileHandle file, long position, ByteBuffer staging, IntConsumer onWrite) {
        this.file = file;
        this.staging = staging.clear();
        this.stagingPosition = position;
        this.onWrite = onWrite;
    }

    /** The file position of the next byte. */
    public long getPosition() {
        return stagingPosition + staging.position();
    }

    /** Consumes the remaining bytes of {@code source}. */
    public void putBytes(ByteBuffer source) throws IOException {
        putRange(source, source.position(), source.remaining());
        source.position(source.limit());
    }

    /** Does not change the position of {@code source}. */
    public void putRange(ByteBuffer source, int index, int length) throws IOException {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int partBytes = Math.min(length - copiedBytes, staging.remaining());
            staging.put(staging.position(), source, index + copiedBytes, partBytes)
                    .position(staging.position() + partBytes);
            copiedBytes += partBytes;
            writeIfFull();
        }
    }

    /** Pads up to {@code position}. Blocks that lie wholly before it and have no content are not written. */
    public void padTo(long position, byte padding) throws IOException {
        if (Blocks.alignDown(position) > Blocks.alignUp(getPosition())) {
            finishWriting(padding);
            stagingPosition = Blocks.alignDown(position);
        }
        while (getPosition() < position) {
            staging.put(padding);
            writeIfFull();
        }
    }

    /** Returns the bytes after the last block boundary, with which a later writer can continue. */
    public ByteBuffer copyPartialBlock() {
        int length = staging.position() % FileSystem.BLOCK_SIZE;
        return ByteBuffer.allocate(length).put(0, staging, staging.position() - length, length);
    }

    /** Pads the last block and writes what is staged. */
    public void finishWriting(byte padding) throws IOException {
        while (staging.position() % FileSystem.BLOCK_SIZE != 0) {
            staging.put(padding);
        }
        if (staging.position() > 0) {
            writeStagedBytes();
        }
    }

    private void writeIfFull() throws IOException {
        if (!staging.hasRemaining()) {
            writeStagedBytes();
        }
    }

    private void writeStagedBytes() throws IOException {
        int length = staging.position();
        file.write(staging.flip(), stagingPosition);
        staging.clear();
        stagingPosition += length;
        onWrite.accept(length);
    }
}
