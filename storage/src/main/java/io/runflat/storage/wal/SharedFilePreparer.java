package io.runflat.storage.wal;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Creates sparse shared files ahead of the writer, several at a time so that they share journal commits. Owned by the
 * background loop.
 */
public final class SharedFilePreparer {
    /** Durably records that all shared files below {@code endIndex} exist, so that recovery notices the loss of one. */
    @FunctionalInterface
    public interface EndIndexRecorder {
        void recordEndIndex(int endIndex) throws IOException;
    }

    private final DirectoryContext context;
    private final FileSystem fileSystem;
    private final WalFilePool pool;
    private final EndIndexRecorder recorder;
    private final ByteBuffer unusedBlock = Blocks.allocateBuffer(BLOCK_SIZE);

    /** Complete files that have not joined the pool, because the disk was full. The identity may already count them. */
    private List<WalFile> unpublishedFiles = List.of();

    public SharedFilePreparer(DirectoryContext context, WalFilePool pool, long salt, EndIndexRecorder recorder) {
        this.context = context;
        this.fileSystem = context.fileSystem();
        this.pool = pool;
        this.recorder = recorder;
        FrameHeader.UNUSED_FILE.encodeHeader(unusedBlock, salt);
    }

    public void prepareFilesIfNeeded() throws IOException {
        int fileCount = pool.getNeededSharedCount();
        if (fileCount == 0 || context.status().isFull()) {
            return;
        }
        if (unpublishedFiles.isEmpty()) {
            unpublishedFiles = createFiles(pool.getSharedEndIndex(), fileCount);
        }
        recorder.recordEndIndex(unpublishedFiles.getLast().index() + 1);
        pool.addSharedFiles(unpublishedFiles);
        unpublishedFiles = List.of();
    }

    /** Returns false if {@code file} is not spare. The writer uses shared files in order, so it gets none meanwhile. */
    boolean recreateIfSpare(WalFile file) throws IOException {
        List<WalFile> spareFiles = pool.removeSpareFilesIncluding(file);
        if (spareFiles.isEmpty()) {
            return false;
        }
        try {
            writeFiles(List.of(file));
        } finally {
            pool.addSharedFiles(spareFiles);
        }
        return true;
    }

    private List<WalFile> createFiles(int firstIndex, int fileCount) throws IOException {
        List<WalFile> files = IntStream.range(firstIndex, firstIndex + fileCount)
                .mapToObj(index -> new WalFile(index, context.config().wal().fileBytes(), true))
                .toList();
        writeFiles(files);
        return files;
    }

    private void writeFiles(List<WalFile> files) throws IOException {
        for (WalFile file : files) {
            fileSystem.deleteIfExists(getPath(file));
            try (FileHandle handle = fileSystem.openFile(getPath(file), OpenMode.DIRECT_WRITE)) {
                handle.write(unusedBlock.clear(), file.sizeBytes());
                handle.write(unusedBlock.clear(), 0);
            }
            context.background().getLoop().recordProgress();
        }
        for (WalFile file : files) {
            try (FileHandle handle = fileSystem.openFile(getPath(file), OpenMode.DIRECT_WRITE)) {
                handle.sync();
            }
            context.background().getLoop().recordProgress();
        }
        fileSystem.syncDirectory(context.path().resolve(WalFile.SHARED_DIRECTORY_NAME));
    }

    private Path getPath(WalFile file) {
        return context.path().resolve(file.getRelativePath());
    }
}
