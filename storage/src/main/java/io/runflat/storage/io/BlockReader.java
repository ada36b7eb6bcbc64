package io.runflat.storage.io;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads checksummed files. A bad block reads as zeros, so the caller finds it as corruption. An error that is
 * intermittent, affects the whole volume or exceeds {@link #MAX_BAD_BLOCK_COUNT} is thrown. Thread-safe.
 */
public final class BlockReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockReader.class);

    /** Counts distinct blocks since the directory was opened, including repaired ones. */
    private static final int MAX_BAD_BLOCK_COUNT = 64;

    private record BadBlock(Path path, long position) {}

    private final FileSystem fileSystem;
    private final Path probePath;
    private final Set<BadBlock> badBlocks = ConcurrentHashMap.newKeySet();

    /** A successful read of {@code probePath} shows that an error does not affect the whole volume. */
    BlockReader(FileSystem fileSystem, Path probePath) {
        this.fileSystem = fileSystem;
        this.probePath = probePath;
    }

    /** Like {@link FileHandle#read}. {@code position} and the size of {@code destination} are multiples of a block. */
    public int readBlocks(FileHandle file, Path path, ByteBuffer destination, long position) throws IOException {
        int startIndex = destination.position();
        try {
            return file.read(destination, position);
        } catch (IOException error) {
            int sizeBytes = Math.clamp(file.getSize() - position, 0, destination.limit() - startIndex);
            boolean hasBadBlock = false;
            for (int index = 0; index < sizeBytes; index += BLOCK_SIZE) {
                ByteBuffer block = destination.slice(startIndex + index, BLOCK_SIZE);
                if (!tryReadBlock(file, block, position + index)) {
                    if (tryReadBlock(file, block, position + index)) {
                        throw error;
                    }
                    checkVolume(block.duplicate());
                    recordBadBlock(new BadBlock(path, position + index), error);
                    block.put(new byte[BLOCK_SIZE]);
                    hasBadBlock = true;
                }
            }
            if (!hasBadBlock) {
                throw error;
            }
            destination.position(startIndex + sizeBytes);
            return sizeBytes;
        }
    }

    /** Returns whether a read has returned zeros in place of the block at {@code position}. */
    public boolean isBadBlock(Path path, long position) {
        return badBlocks.contains(new BadBlock(path, position));
    }

    private static boolean tryReadBlock(FileHandle file, ByteBuffer block, long position) {
        try {
            file.read(block.duplicate(), position);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void checkVolume(ByteBuffer buffer) throws IOException {
        try (FileHandle probe = fileSystem.openFile(probePath, FileSystem.OpenMode.DIRECT_READ)) {
            probe.read(buffer, 0);
        }
    }

    private void recordBadBlock(BadBlock block, IOException error) throws IOException {
        if (badBlocks.add(block)) {
            LOGGER.warn(
                    "The block at position {} of {} is unreadable and counts as corrupt: {}. Replace the disk if this recurs",
                    block.position(),
                    block.path(),
                    error.toString());
        }
        if (badBlocks.size() > MAX_BAD_BLOCK_COUNT) {
            throw new IOException("More than " + MAX_BAD_BLOCK_COUNT + " blocks are unreadable: last=" + block, error);
        }
    }
}
