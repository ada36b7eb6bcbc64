package io.runflat.storage.wal;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.IoTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Frees the space of a full directory's surplus WAL files. The identity counts the files, and writing it takes space.
 * So a file is first renamed and emptied, and recovery counts it until the identity no longer does. Owned by the
 * background loop.
 */
public final class WalFileRemover {
    static final String REMOVED_SUFFIX = ".removed";

    private final DirectoryContext context;
    private final WalFilePool pool;
    private final IoTask recordFileCount;
    private final Path directory;

    /** A crash may have left such files. */
    private boolean mayHaveRemovedFiles = true;

    /** {@code recordFileCount} durably stores the number of the pool's recycled files. */
    public WalFileRemover(DirectoryContext context, WalFilePool pool, IoTask recordFileCount) {
        this.context = context;
        this.pool = pool;
        this.recordFileCount = recordFileCount;
        this.directory = context.path().resolve(WalFile.DIRECTORY_NAME);
    }

    public void removeSurplusFiles(boolean hasLogs) throws IOException {
        FileSystem fileSystem = context.fileSystem();
        for (WalFile file : context.status().isFull() ? pool.removeSurplusFiles(hasLogs) : List.<WalFile>of()) {
            CodeProbes.recordHit("storage.wal_file_removed");
            mayHaveRemovedFiles = true;
            fileSystem.renameFile(
                    context.path().resolve(file.getRelativePath()), directory.resolve(file.index() + REMOVED_SUFFIX));
        }
        if (mayHaveRemovedFiles) {
            deleteRemovedFiles(fileSystem.listDirectory(directory).stream()
                    .filter(name -> name.endsWith(REMOVED_SUFFIX))
                    .map(directory::resolve)
                    .toList());
            mayHaveRemovedFiles = false;
        }
    }

    private void deleteRemovedFiles(List<Path> paths) throws IOException {
        if (paths.isEmpty()) {
            return;
        }
        FileSystem fileSystem = context.fileSystem();
        fileSystem.syncDirectory(directory);
        for (Path path : paths) {
            try (FileHandle file = fileSystem.openFile(path, FileSystem.OpenMode.DIRECT_WRITE)) {
                file.truncate(0);
            }
            context.background().getLoop().recordProgress();
        }
        recordFileCount.run();
        for (Path path : paths) {
            fileSystem.deleteIfExists(path);
        }
        fileSystem.syncDirectory(directory);
    }
}
