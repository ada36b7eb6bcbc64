package io.runflat.storage.wal;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.IoTask;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the WAL files that are missing or short, which a recovery would regard as lost frames, and replaces each once
 * no recovery needs its frames. Owned by the background loop.
 */
public final class WalFileChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalFileChecker.class);

    private final DirectoryContext context;
    private final WalFilePool pool;
    private final SharedFilePreparer sharedFilePreparer;
    private final IoTask recordFileCount;
    private final Set<WalFile> lostFiles = new LinkedHashSet<>();
    private boolean hasUnrecordedRemoval;

    /** {@code recordFileCount} durably stores the number of the pool's recycled files. */
    public WalFileChecker(
            DirectoryContext context, WalFilePool pool, SharedFilePreparer sharedFilePreparer, IoTask recordFileCount) {
        this.context = context;
        this.pool = pool;
        this.sharedFilePreparer = sharedFilePreparer;
        this.recordFileCount = recordFileCount;
    }

    /** A checkpoint must follow, which supersedes the frames of the files that are found. */
    public void checkFiles() throws IOException {
        for (WalFile file : pool.listFiles()) {
            if (!hasFullSize(file) && lostFiles.add(file)) {
                CodeProbes.recordHit("storage.wal_file_missing");
                LOGGER.warn(
                        "The WAL file {} is missing or short. It is replaced once a checkpoint has superseded its frames; make sure that no other process deletes files in log.dirs",
                        getPath(file));
            }
            context.background().getLoop().recordProgress();
        }
    }

    /** {@link WalFilePreparer} replaces a recycled file that this removes. */
    public void replaceUnusedFiles() throws IOException {
        for (WalFile file : List.copyOf(lostFiles)) {
            if (pool.removeFreeFile(file)) {
                hasUnrecordedRemoval = true;
                context.fileSystem().deleteIfExists(getPath(file));
                lostFiles.remove(file);
            } else if (sharedFilePreparer.recreateIfSpare(file)
                    || !pool.listFiles().contains(file)) {
                lostFiles.remove(file);
            }
        }
        if (hasUnrecordedRemoval) {
            context.fileSystem().syncDirectory(context.path().resolve(WalFile.DIRECTORY_NAME));
            recordFileCount.run();
            hasUnrecordedRemoval = false;
        }
    }

    private boolean hasFullSize(WalFile file) throws IOException {
        try (FileHandle handle = context.fileSystem().openFile(getPath(file), OpenMode.DIRECT_READ)) {
            return handle.getSize() >= file.sizeBytes() + (file.shared() ? BLOCK_SIZE : 0);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private Path getPath(WalFile file) {
        return context.path().resolve(file.getRelativePath());
    }
}
