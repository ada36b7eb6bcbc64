package io.runflat.storage.wal;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.IoTask;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Zero-fills new WAL files ahead of the writer, because a synced write to an unwritten extent also commits the file
 * system's journal. Beyond the WAL's normal size, or after an overload, the disk is already behind, and zeros would
 * delay the checkpoint further. Such a file is sparse, and its first use fills it. Owned by the background loop.
 */
public final class WalFilePreparer {
    /** 125 MB/s. When the writer is about to run out, a whole file is written at once, ahead of any flush. */
    private static final long FAST_NANOS_PER_BYTE = 8;

    /** 40 MB/s, which leaves most of a small volume's bandwidth to commits and flushes. */
    private static final long SLOW_NANOS_PER_BYTE = 25;

    private final DirectoryContext context;
    private final WalFilePool pool;
    private final long salt;
    private final Path temporaryPath;
    private final ByteBuffer zeros;
    private final IoTask beforeFirstUse;
    private boolean running;

    /** A complete file that has not joined the pool, because the disk was full. */
    private @Nullable WalFile unpublishedFile;

    /** {@code beforeFirstUse} durably counts a new file before it joins the pool, so that recovery notices its loss. */
    public WalFilePreparer(DirectoryContext context, WalFilePool pool, long salt, IoTask beforeFirstUse) {
        this.beforeFirstUse = beforeFirstUse;
        this.context = context;
        this.pool = pool;
        this.salt = salt;
        this.temporaryPath = context.path().resolve(WalFile.DIRECTORY_NAME).resolve("next.tmp");
        this.zeros = Blocks.allocateBuffer(context.config().segments().ioBytes());
    }

    public void prepareFileIfNeeded() throws IOException {
        if (unpublishedFile != null) {
            context.fileSystem().syncDirectory(context.path().resolve(WalFile.DIRECTORY_NAME));
            beforeFirstUse.run();
            pool.addFreeFile(unpublishedFile);
            unpublishedFile = null;
        }
        if (!running && pool.needsNewFile() && hasSpaceForFile()) {
            running = true;
            context.status().consumeSpareBytes(context.config().wal().fileBytes());
            context.background().submitTask(0, () -> continueFile(0));
        }
    }

    /** Files beyond these counts would fill the directory, and the {@link WalFileRemover} would delete them. */
    private boolean hasSpaceForFile() {
        return context.status().isFull()
                ? pool.getFreeCount() == 0
                : context.status().getSpareBytes() >= context.config().wal().fileBytes()
                        || pool.getFreeCount() < WalFilePool.LOW_SPACE_FREE_FILE_COUNT;
    }

    private void continueFile(int position) throws IOException {
        int fileBytes = context.config().wal().fileBytes();
        // A nearly full disk needs files whose writes allocate nothing.
        boolean isSparse = position == 0
                && (pool.hasNormalSize() || context.deferral().skipsZeroFill())
                && context.status().hasSpareSpace();
        int length = isSparse || pool.isRunningOut()
                ? fileBytes - position
                : Math.min(zeros.capacity(), fileBytes - position);
        try {
            if (isSparse) {
                CodeProbes.recordHit("storage.sparse_wal_file");
                writeZeros(0, BLOCK_SIZE, false);
                writeZeros(fileBytes - BLOCK_SIZE, BLOCK_SIZE, true);
            } else {
                context.deferral().recordZeroFill();
                writeZeros(position, length, position + length == fileBytes);
            }
            if (position + length < fileBytes) {
                long delayNanos = length * (pool.isFarBelowSpareTarget() ? FAST_NANOS_PER_BYTE : SLOW_NANOS_PER_BYTE);
                context.background().submitTask(delayNanos, () -> continueFile(position + length));
                return;
            }
            WalFile file = new WalFile(pool.allocateIndex(), fileBytes, false);
            context.fileSystem().renameFile(temporaryPath, context.path().resolve(file.getRelativePath()));
            unpublishedFile = file;
            if (isSparse) {
                pool.markSparse(file);
            }
        } catch (DiskFullException e) {
            running = false;
            context.fileSystem().deleteIfExists(temporaryPath);
            throw e;
        }
        running = false;
        prepareFileIfNeeded();
    }

    private void writeZeros(int position, int length, boolean isLast) throws IOException {
        if (position == 0) {
            context.fileSystem().deleteIfExists(temporaryPath);
            FrameHeader.UNUSED_FILE.encodeHeader(zeros, salt);
        }
        try (FileHandle file = context.fileSystem().openFile(temporaryPath, OpenMode.DIRECT_WRITE)) {
            for (int writtenBytes = 0; writtenBytes < length; writtenBytes += zeros.capacity()) {
                file.write(zeros.slice(0, Math.min(zeros.capacity(), length - writtenBytes)), position + writtenBytes);
                zeros.put(0, new byte[FrameHeader.SIZE]);
                context.background().getLoop().recordProgress();
            }
            if (isLast) {
                file.sync();
            }
        }
    }
}
