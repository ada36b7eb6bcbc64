package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive bytes of the shared files, pinned in the memory budget. It does not verify its batches. Owned by the
 * background loop.
 */
final class SharedFileWindow {
    private final DirectoryContext context;
    private final MemoryBudget budget;
    private final ReadBuffer readBuffer;

    /** The buffer index at which each file ends that was read to its end. */
    private final List<Integer> fileEndIndexes = new ArrayList<>();

    private @Nullable ByteBuf buffer;
    private int limitBytes;
    private int firstFileIndex;
    private long firstPosition;

    /** The position of the next read, in the file after those of {@link #fileEndIndexes}. */
    private long nextPosition;

    private boolean isLoading;

    SharedFileWindow(DirectoryContext context, MemoryBudget budget, ReadBuffer readBuffer) {
        this.context = context;
        this.budget = budget;
        this.readBuffer = readBuffer;
    }

    /** Discards the content. After the reads of {@link #readNextRange}, the window contains {@code first}. */
    void moveTo(SharedRange first) {
        firstFileIndex = first.fileIndex();
        firstPosition = Blocks.alignDown(first.position());
        nextPosition = firstPosition;
        fileEndIndexes.clear();
        limitBytes = (int) Blocks.alignUp(
                Math.max(budget.getConfig().getSortBufferBytes(), first.getEndPosition() - firstPosition));
        if (buffer == null || buffer.capacity() < limitBytes) {
            releaseBuffer();
            buffer = budget.allocatePinnedBuffer(limitBytes);
        }
        buffer.clear();
        isLoading = true;
    }

    /** Discards the content, and returns the memory to the budget. */
    void releaseBuffer() {
        if (buffer != null) {
            budget.releasePinnedBuffer(buffer);
            buffer = null;
        }
        isLoading = false;
    }

    boolean isLoading() {
        return isLoading;
    }

    boolean containsRange(SharedRange range) {
        int fileOffset = range.fileIndex() - firstFileIndex;
        return buffer != null
                && (fileOffset > 0 || (fileOffset == 0 && range.position() >= firstPosition))
                && (fileOffset < fileEndIndexes.size()
                        || (fileOffset == fileEndIndexes.size() && range.getEndPosition() <= nextPosition));
    }

    /** Runs one read, and returns its size. A missing file counts as empty, and ends the window. */
    int readNextRange() throws IOException {
        ByteBuf content = Objects.requireNonNull(buffer);
        int length = (int) Blocks.alignDown(Math.min(
                limitBytes - content.writerIndex(), context.config().segments().ioBytes()));
        ByteBuffer blocks = readBuffer.prepareBuffer(length);
        Path path = context.path().resolve(WalFile.getSharedPath(firstFileIndex + fileEndIndexes.size()));
        try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
            if (file != null) {
                context.blockReader().readBlocks(file, path, blocks, nextPosition);
            }
            int readBytes = blocks.position();
            content.writeBytes(blocks.flip());
            nextPosition += readBytes;
            if (readBytes < length) {
                fileEndIndexes.add(content.writerIndex());
                nextPosition = 0;
            }
            isLoading = file != null && Blocks.alignDown(limitBytes - content.writerIndex()) > 0;
            return readBytes;
        }
    }

    /** Requires {@link #containsRange}. Returns null if the file is missing or short. */
    @Nullable
    ByteBuffer findBatch(SharedRange range) {
        ByteBuf content = Objects.requireNonNull(buffer);
        int fileOffset = range.fileIndex() - firstFileIndex;
        long index = range.position() + (fileOffset == 0 ? -firstPosition : fileEndIndexes.get(fileOffset - 1));
        int endIndex = fileOffset < fileEndIndexes.size() ? fileEndIndexes.get(fileOffset) : content.writerIndex();
        return index + range.sizeBytes() <= endIndex ? content.nioBuffer((int) index, range.sizeBytes()) : null;
    }
}
